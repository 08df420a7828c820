//! Name resolution that outlives the connection attempt that needs it.
//!
//! With one silent name server of two, every lookup takes 5 s, which is longer than the timeouts
//! of failure detection. So attempts share one lookup per address, and use the previous result
//! while it is slow. That is safe because a certificate, not an address, identifies the remote.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::{io, thread, time::Duration};

use tokio::sync::SetOnce;

const STALE_RESULT_DELAY: Duration = Duration::from_millis(100);

static RESOLVER: Resolver = Resolver::new(|address| Ok(address.to_socket_addrs()?.collect()));

/// Returns the socket addresses of `address` (`host:port`). After the first success, this takes at
/// most 100 ms.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(socket_address) => Ok(vec![socket_address]),
        Err(_) => RESOLVER.resolve_name(address).await,
    }
}

/// Waits until this process has one result for `address`, which may be a failure.
pub async fn wait_for_first_lookup(address: &str) {
    if address.parse::<SocketAddr>().is_err() {
        RESOLVER.wait_for_first_lookup(address).await;
    }
}

type LookupFunction = fn(&str) -> io::Result<Vec<SocketAddr>>;
type Lookup = Arc<SetOnce<Result<Vec<SocketAddr>, Arc<io::Error>>>>;

struct Resolver {
    lookup_function: LookupFunction,
    entries: Mutex<BTreeMap<String, Entry>>,
}

#[derive(Clone)]
struct Entry {
    lookup: Lookup,
    previous_result: Option<Vec<SocketAddr>>,
    is_first: bool,
}

impl Resolver {
    const fn new(lookup_function: LookupFunction) -> Self {
        Self { lookup_function, entries: Mutex::new(BTreeMap::new()) }
    }

    async fn resolve_name(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let Entry { lookup, previous_result, .. } = self.start_lookup(address)?;
        let Some(previous_result) = previous_result else {
            return lookup.wait().await.clone().map_err(io::Error::other);
        };
        match tokio::time::timeout(STALE_RESULT_DELAY, lookup.wait()).await {
            Ok(Ok(result)) => Ok(result.clone()),
            _ => Ok(previous_result),
        }
    }

    async fn wait_for_first_lookup(&self, address: &str) {
        let entry = self.entries.lock().expect("no holder panics").get(address).cloned();
        if let Some(entry) = entry.or_else(|| self.start_lookup(address).ok())
            && entry.is_first
        {
            entry.lookup.wait().await;
        }
    }

    /// Joins the running lookup of `address`, if there is one.
    fn start_lookup(&self, address: &str) -> io::Result<Entry> {
        let mut entries = self.entries.lock().expect("no holder panics");
        let previous_result = match entries.get(address).map(|entry| (entry, entry.lookup.get())) {
            Some((entry, None)) => return Ok(entry.clone()),
            Some((_, Some(Ok(result)))) => Some(result.clone()),
            Some((entry, Some(Err(_)))) => entry.previous_result.clone(),
            None => None,
        };
        let is_first = !entries.contains_key(address);
        let entry = Entry { lookup: Lookup::default(), previous_result, is_first };
        let (lookup, lookup_function) = (Arc::clone(&entry.lookup), self.lookup_function);
        let name = address.to_owned();
        // A task would end with its runtime, and leave the lookup unfinished for other runtimes.
        thread::Builder::new()
            .name("resolver".to_owned())
            .spawn(move || _ = lookup.set(lookup_function(&name).map_err(Arc::new)))?;
        entries.insert(address.to_owned(), entry.clone());
        Ok(entry)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicU16, Ordering};

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn slow_lookup_outlives_its_caller_and_later_callers_use_the_previous_result() {
        static NAME_SERVER: Barrier = Barrier::new(2);
        static LOOKUP_COUNT: AtomicU16 = AtomicU16::new(0);
        let resolver = Resolver::new(|_| {
            NAME_SERVER.wait();
            Ok(vec![([127, 0, 0, 1], LOOKUP_COUNT.fetch_add(1, Ordering::Relaxed) + 1).into()])
        });
        let resolve_port = async || resolver.resolve_name("node:1").await.unwrap()[0].port();
        assert!(timeout(Duration::ZERO, resolve_port()).await.is_err());
        for expected_port in 1..=2 {
            let running_lookup = resolver.start_lookup("node:1").unwrap().lookup;
            NAME_SERVER.wait();
            running_lookup.wait().await;
            assert_eq!(resolve_port().await, expected_port);
        }
        NAME_SERVER.wait();
    }
}
