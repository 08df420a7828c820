//! HTTP/JSON gateway over the client.
