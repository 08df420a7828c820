//! Framed mutual-TLS connections.
