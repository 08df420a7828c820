//! Streams, exchange, catch-up and reads as sans-I/O state machines.
