//! Which hosts may be reached without TLS.

use std::net::IpAddr;

/// Returns true if `host`, as a URL writes it, is `localhost` or a loopback address.
pub fn is_loopback_host(host: &str) -> bool {
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) => address.to_canonical().is_loopback(),
        Err(_) => host.eq_ignore_ascii_case("localhost"),
    }
}
