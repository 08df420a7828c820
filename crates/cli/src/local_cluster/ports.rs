//! Chooses loopback ports that stay free until the nodes bind them.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};

use anyhow::ensure;
use socket2::{Domain, Socket, Type};

/// Below the ephemeral range, so that no outgoing connection takes a stopped node's port.
const PORT_RANGE: std::ops::Range<u16> = 10_000..32_768;

pub fn reserve_ports(port_count: usize) -> anyhow::Result<Vec<u16>> {
    let first_port = rand::random_range(PORT_RANGE);
    let candidates = (first_port..PORT_RANGE.end).chain(PORT_RANGE.start..first_port);
    let ports: Vec<_> =
        candidates.filter(|port| reserve_port(*port).is_ok()).take(port_count).collect();
    ensure!(ports.len() == port_count, "fewer than {port_count} ports in {PORT_RANGE:?} are free");
    Ok(ports)
}

/// Leaves a free port in `TIME_WAIT`. For the next minute a node can bind it, because it sets
/// `SO_REUSEADDR` first, but this function cannot, so concurrent clusters get distinct ports.
fn reserve_port(port: u16) -> io::Result<()> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let listener = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    listener.bind(&address.into())?;
    listener.set_reuse_address(true)?;
    listener.listen(1)?;
    let _client = TcpStream::connect(address)?;
    // The side that closes first enters `TIME_WAIT`.
    listener.accept().map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_port_can_be_bound_but_not_reserved_again() {
        let port = reserve_ports(1).unwrap()[0];
        assert_eq!(reserve_port(port).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
    }
}
