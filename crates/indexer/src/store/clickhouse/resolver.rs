//! ureq resolves the host before every request, and keeps no result.

use mergeledger_transport::resolve_address;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::NextTimeout;
use ureq::{Error, config::Config, http::Uri};

/// Uses the previous result while a lookup is slow.
#[derive(Debug)]
pub(super) struct SharedResolver;

impl Resolver for SharedResolver {
    fn resolve(
        &self,
        uri: &Uri,
        _: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, Error> {
        let address = (uri.scheme().zip(uri.authority()))
            .and_then(|(scheme, authority)| DefaultResolver::host_and_port(scheme, authority))
            .ok_or(Error::HostNotFound)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let lookup =
            async { tokio::time::timeout(*timeout.after, resolve_address(&address)).await };
        let addresses = runtime.block_on(lookup).map_err(|_| Error::Timeout(timeout.reason))??;
        let mut result = self.empty();
        addresses.into_iter().take(MAX_ADDRESS_COUNT).for_each(|address| result.push(address));
        if result.is_empty() { Err(Error::HostNotFound) } else { Ok(result) }
    }
}

/// The capacity of [`ResolvedSocketAddrs`].
const MAX_ADDRESS_COUNT: usize = 16;
