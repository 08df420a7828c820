//! Follows the file of a process's credentials, so that a renewal needs no restart.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant, SystemTime};

use crate::{Credentials, TransportError};

/// A load can fail although the file is valid, as with `EMFILE` or a clock that is behind.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

type Build<T> = Box<dyn Fn(&Credentials) -> Result<T, TransportError> + Send + Sync>;

/// The values of equal credentials share one source. So a metric cannot report a renewal that the
/// connections of its process have missed.
static SOURCES: Mutex<Vec<Weak<Source>>> = Mutex::new(Vec::new());

/// A value that is built from credentials, and again whenever their file changes.
pub struct Reloading<T> {
    source: Arc<Source>,
    build: Build<T>,
    /// With the credentials of the last build.
    value: Mutex<(Arc<Credentials>, Arc<T>)>,
}

/// The last valid credentials of a file.
struct Source {
    initial_credentials: Arc<Credentials>,
    state: Mutex<SourceState>,
}

struct SourceState {
    credentials: Arc<Credentials>,
    /// Of the last attempt to load the file.
    version: Option<FileVersion>,
    /// `None` unless that attempt has failed.
    failure_time: Option<Instant>,
}

/// The inode and the time of its last change, which `chown` and `chmod` also set.
type FileVersion = (u64, [i64; 2]);

fn read_file_version(path: &Path) -> Option<FileVersion> {
    let metadata = path.metadata().ok()?;
    Some((metadata.ino(), [metadata.ctime(), metadata.ctime_nsec()]))
}

impl<T> Reloading<T> {
    pub fn new(
        credentials: &Credentials,
        build: impl Fn(&Credentials) -> Result<T, TransportError> + Send + Sync + 'static,
    ) -> Result<Self, TransportError> {
        let source = Source::find_or_create(credentials);
        // `credentials` may have expired since they were loaded, although their file was renewed.
        let current = source.load_credentials();
        let value = Arc::new(build(&current)?);
        Ok(Self { source, build: Box::new(build), value: Mutex::new((current, value)) })
    }

    /// Keeps the last value while the file is missing, invalid, or of another principal.
    pub fn get_current(&self) -> Arc<T> {
        let mut value = self.value.lock().expect("no holder of the lock panics");
        let credentials = self.source.load_credentials();
        if !Arc::ptr_eq(&credentials, &value.0) {
            match (self.build)(&credentials) {
                Ok(built) => value.1 = Arc::new(built),
                Err(error) => tracing::warn!(%error, "cannot use the reloaded credentials"),
            }
            value.0 = credentials;
        }
        Arc::clone(&value.1)
    }
}

impl Source {
    fn find_or_create(credentials: &Credentials) -> Arc<Self> {
        let mut sources = SOURCES.lock().expect("no holder of the lock panics");
        sources.retain(|source| source.strong_count() > 0);
        let is_equal = |source: &Arc<Self>| *source.initial_credentials == *credentials;
        sources.iter().filter_map(Weak::upgrade).find(is_equal).unwrap_or_else(|| {
            let credentials = Arc::new(credentials.clone());
            let initial_credentials = Arc::clone(&credentials);
            let state = Mutex::new(SourceState { credentials, version: None, failure_time: None });
            let source = Arc::new(Self { initial_credentials, state });
            sources.push(Arc::downgrade(&source));
            source
        })
    }

    fn load_credentials(&self) -> Arc<Credentials> {
        let mut state = self.state.lock().expect("no holder of the lock panics");
        if let Some(path) = &self.initial_credentials.path
            && let version @ Some(_) = read_file_version(path)
            && (version != state.version
                || state.failure_time.is_some_and(|time| time.elapsed() >= RETRY_INTERVAL))
        {
            match load_replacement(&self.initial_credentials, path) {
                Ok(loaded) => (state.credentials, state.failure_time) = (Arc::new(loaded), None),
                Err(error) => {
                    if version != state.version {
                        tracing::warn!(path = %path.display(), %error, "cannot reload the credentials");
                    }
                    state.failure_time = Some(Instant::now());
                }
            }
            state.version = version;
        }
        Arc::clone(&state.credentials)
    }
}

/// Requires a valid certificate with the cluster and the principal of `credentials`.
fn load_replacement(credentials: &Credentials, path: &Path) -> Result<Credentials, TransportError> {
    let loaded = Credentials::load(path)?;
    if loaded.cluster_id != credentials.cluster_id
        || loaded.get_principal()? != credentials.get_principal()?
    {
        let message = "the file has another cluster or principal, which needs a restart";
        return Err(TransportError::from_credentials_error(message));
    }
    // The process would lose its connections.
    loaded.verify_certificate(SystemTime::now())?;
    loaded.verify_private_key()?;
    Ok(loaded)
}

impl<T> std::fmt::Debug for Reloading<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.source.initial_credentials.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{ClusterId, NodeId, Principal};

    use super::*;
    use crate::{CERTIFICATE_LIFETIME, CertificateAuthority};

    /// Returns credentials with a lifetime of one hour, which are in their file, and their renewal.
    fn create_credentials(directory: &Path) -> [Credentials; 2] {
        let authority = CertificateAuthority::generate(ClusterId(1)).unwrap();
        let issued = authority.issue_credentials(&Principal::Node(NodeId(1))).unwrap();
        let path = Some(directory.join("node.toml"));
        let pair = [Duration::from_secs(3600), CERTIFICATE_LIFETIME].map(|lifetime| Credentials {
            path: path.clone(),
            ..authority.renew_credentials(&issued, lifetime).unwrap()
        });
        save_credentials(&pair[0]);
        pair
    }

    fn save_credentials(credentials: &Credentials) {
        let text = format!("[credentials]\n{}", toml::to_string(credentials).unwrap());
        crate::durable_file::replace_file(credentials.path.as_ref().unwrap(), &text).unwrap();
    }

    #[test]
    fn failed_load_of_an_unchanged_file_is_retried() {
        let directory = tempfile::tempdir().unwrap();
        let [old, renewed] = create_credentials(directory.path());
        let expiry = Reloading::new(&old, Credentials::read_expiry).unwrap();
        save_credentials(&renewed);
        let mut state = expiry.source.state.lock().unwrap();
        state.version = read_file_version(old.path.as_ref().unwrap());
        state.failure_time = Some(Instant::now() - RETRY_INTERVAL);
        drop(state);
        assert_eq!(*expiry.get_current(), renewed.read_expiry().unwrap());
    }

    #[test]
    fn values_of_one_file_agree_on_its_last_valid_credentials() {
        let directory = tempfile::tempdir().unwrap();
        let [old, renewed] = create_credentials(directory.path());
        let expiries = [(); 2].map(|()| Reloading::new(&old, Credentials::read_expiry).unwrap());
        let expected = renewed.read_expiry().unwrap();
        save_credentials(&renewed);
        assert_eq!(*expiries[0].get_current(), expected);
        save_credentials(&Credentials { private_key_pem: renewed.private_key_pem, ..old });
        assert_eq!(expiries.map(|expiry| *expiry.get_current()), [expected; 2]);
    }
}
