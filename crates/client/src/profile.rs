//! The file that tells a client where the cluster is and who the client is.

use std::error::Error;
use std::path::Path;

use mergeledger_transport::durable_file::replace_private_file;
use mergeledger_transport::{Credentials, parse_secret_toml};
use mergeledger_types::Lineage;
use serde::{Deserialize, Serialize};

use crate::ClientError;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    /// `host:port` of some nodes. The client learns the others from the first one that answers.
    pub seed_addresses: Vec<String>,
    /// The only ledger that the client accepts. Without it, that is the first one that answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lineage: Option<Lineage>,
    /// Where the caller runs. The default of [`crate::ClientOptions::preferred_region`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    pub credentials: Credentials,
}

impl Profile {
    /// A client of the result follows a renewal of the file's certificate.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ClientError> {
        access_file(path.as_ref(), |path| {
            let mut profile: Self = parse_secret_toml(&std::fs::read_to_string(path)?)?;
            profile.credentials.path = Some(std::path::absolute(path)?);
            Ok(profile)
        })
    }

    /// Replaces the file, or a symbolic link's target, atomically, and keeps its owner. Only that
    /// user can read it, because it holds a private key.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), ClientError> {
        access_file(path.as_ref(), |path| Ok(replace_private_file(path, &toml::to_string(self)?)?))
    }
}

fn access_file<T>(
    path: &Path,
    access: impl FnOnce(&Path) -> Result<T, Box<dyn Error>>,
) -> Result<T, ClientError> {
    access(path)
        .map_err(|error| ClientError::Profile { path: path.to_owned(), message: error.to_string() })
}
