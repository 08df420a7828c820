//! Follows the file of a process's credentials, so that a renewal needs no restart.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use crate::{Credentials, TransportError};

type Build<T> = Box<dyn Fn(&Credentials) -> Result<T, TransportError> + Send + Sync>;

/// A value that is built from credentials, and again whenever their file changes.
pub struct Reloading<T> {
    credentials: Credentials,
    build: Build<T>,
    state: Mutex<(Option<FileVersion>, Arc<T>)>,
}

/// The inode and the modification time.
type FileVersion = (u64, SystemTime);

fn read_file_version(path: &Path) -> Option<FileVersion> {
    let metadata = path.metadata().ok()?;
    Some((metadata.ino(), metadata.modified().ok()?))
}

impl<T> Reloading<T> {
    pub fn new(
        credentials: &Credentials,
        build: impl Fn(&Credentials) -> Result<T, TransportError> + Send + Sync + 'static,
    ) -> Result<Self, TransportError> {
        // `credentials` may have expired since they were loaded, although their file was renewed.
        let value = build(credentials).or_else(|error| {
            let path = credentials.path.as_deref();
            path.and_then(|path| load_replacement(credentials, path).ok())
                .map_or(Err(error), |loaded| build(&loaded))
        })?;
        let state = Mutex::new((None, Arc::new(value)));
        Ok(Self { credentials: credentials.clone(), build: Box::new(build), state })
    }

    /// Keeps the last value while the file is missing, invalid, or of another principal.
    pub fn get_current(&self) -> Arc<T> {
        let mut state = self.state.lock().expect("no holder of the lock panics");
        if let Some(path) = &self.credentials.path
            && let Some(version) = read_file_version(path).filter(|&it| Some(it) != state.0)
        {
            state.0 = Some(version);
            match load_replacement(&self.credentials, path).and_then(|it| (self.build)(&it)) {
                Ok(value) => state.1 = Arc::new(value),
                Err(error) => {
                    tracing::warn!(path = %path.display(), %error, "cannot reload the credentials")
                }
            }
        }
        Arc::clone(&state.1)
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
    Ok(loaded)
}

impl<T> std::fmt::Debug for Reloading<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.credentials.fmt(formatter)
    }
}
