//! Deterministic simulation of a cluster and its clients.
