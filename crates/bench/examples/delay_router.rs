//! Forwards IPv4 packets between TUN devices after a delay, for kernels without `netem`.
//!
//! The only argument is a JSON array of [`Host`]. The address of the host at index `i` ends in
//! `i + 1`. Each line of stdin is a JSON array with every host's partition, and packets between
//! partitions are dropped. The router exits at the end of stdin.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{FromRawFd, RawFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};
use std::{env, thread};

/// The devices use segmentation offload, so each packet starts with a `virtio_net_hdr`.
const VIRTIO_HEADER_BYTES: usize = 10;
const LAST_DESTINATION_OCTET_OFFSET: usize = VIRTIO_HEADER_BYTES + 19;
const MAX_PACKET_BYTES: usize = 1 << 17;

#[derive(serde::Deserialize)]
struct Host {
    /// An inherited TUN device.
    descriptor: RawFd,
    /// The one-way delay to each host.
    delays_micros: Vec<u64>,
}

struct Port {
    device: File,
    partition: AtomicU32,
}

/// Packets with their arrival times. One link has one delay, so they stay in order.
type Link = Sender<(Instant, Vec<u8>)>;

fn start_link(destination: &'static Port, delay: Duration) -> Link {
    let (link, packets) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        for (arrival_time, packet) in packets {
            thread::sleep(delay.saturating_sub(arrival_time.elapsed()));
            (&destination.device).write_all(&packet).expect("cannot write to a TUN device");
        }
    });
    link
}

fn forward_packets(source: &Port, links: &[(&Port, Link)]) -> io::Result<()> {
    let mut buffer = vec![0; MAX_PACKET_BYTES];
    loop {
        let packet_bytes = (&source.device).read(&mut buffer)?;
        let is_ipv4 = buffer[VIRTIO_HEADER_BYTES] >> 4 == 4;
        let index = usize::from(buffer[LAST_DESTINATION_OCTET_OFFSET].wrapping_sub(1));
        if let Some((destination, link)) = links.get(index).filter(|_| is_ipv4)
            && destination.partition.load(Ordering::Relaxed)
                == source.partition.load(Ordering::Relaxed)
        {
            link.send((Instant::now(), buffer[..packet_bytes].to_vec()))
                .map_err(io::Error::other)?;
        }
    }
}

#[expect(unsafe_code)]
fn open_port(host: &Host) -> Port {
    // SAFETY: The parent passes each open descriptor once, and nothing else in this process owns it.
    Port { device: unsafe { File::from_raw_fd(host.descriptor) }, partition: AtomicU32::new(0) }
}

fn main() -> io::Result<()> {
    let argument = env::args().nth(1).expect("usage: delay_router HOSTS_JSON");
    let hosts: Vec<Host> = serde_json::from_str(&argument)?;
    let ports: &'static [Port] = Vec::from_iter(hosts.iter().map(open_port)).leak();
    for (source, host) in ports.iter().zip(&hosts) {
        let delays = host.delays_micros.iter().copied().map(Duration::from_micros);
        let links = Vec::from_iter(
            ports.iter().zip(delays).map(|(port, delay)| (port, start_link(port, delay))),
        );
        thread::spawn(move || forward_packets(source, &links).expect("cannot forward a packet"));
    }
    for line in io::stdin().lines() {
        let partitions: Vec<u32> = serde_json::from_str(&line?)?;
        for (port, partition) in ports.iter().zip(partitions) {
            port.partition.store(partition, Ordering::Relaxed);
        }
    }
    Ok(())
}
