//! HTTP/JSON gateway over the client.

mod token;

pub use token::generate_token;
