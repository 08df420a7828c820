//! Replaces the credentials in a deployment's node files and profiles.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use mergeledger_transport::durable_file::{Replacement, replace_file};
use mergeledger_transport::{CertificateAuthority, Credentials, parse_secret_toml};
use serde::{Deserialize, Serialize};

use super::Deployment;

/// The end of a node file or a profile.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LastTable {
    credentials: Credentials,
}

impl Deployment {
    /// Returns the credentials of the directory's node files and profiles, by path.
    pub fn list_credentials(&self) -> Vec<(PathBuf, Credentials)> {
        let entries = std::fs::read_dir(self.directory.join(".")).into_iter().flatten().flatten();
        let mut paths = Vec::from_iter(entries.map(|entry| self.directory.join(entry.file_name())));
        paths.retain(|path| path.extension() == Some("toml".as_ref()));
        paths.sort();
        let load_file = |path: PathBuf| Credentials::load(&path).ok().map(|it| (path, it));
        paths.into_iter().filter_map(load_file).collect()
    }

    /// Returns the directory's files whose certificate `authority` has issued.
    pub fn list_renewable_files(&self, authority: &CertificateAuthority) -> Vec<PathBuf> {
        let files = self.list_credentials().into_iter();
        files.filter(|(_, it)| authority.verify_issuer(it).is_ok()).map(|(path, _)| path).collect()
    }

    pub fn save_authority(&self, authority: &CertificateAuthority) -> anyhow::Result<()> {
        let path = self.get_root_certificate_path();
        replace_file(&path, &authority.get_trusted_pem())?;
        std::fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o644))?;
        Ok(replace_file(&self.get_authority_path(), &toml::to_string(authority)?)?)
    }
}

/// Changes no file unless all can be renewed. It keeps their other settings and comments.
pub fn renew_files(
    authority: &CertificateAuthority,
    paths: &[PathBuf],
    lifetime: Duration,
) -> anyhow::Result<()> {
    let prepare_file = |path: &Path| -> anyhow::Result<Replacement> {
        let text = std::fs::read_to_string(path)?;
        let offset = text.rfind("\n[credentials]").context("it has no table [credentials]")? + 1;
        let LastTable { credentials } = parse_secret_toml(&text[offset..]).map_err(|message| {
            anyhow::anyhow!("[credentials] must be its last table: {message}")
        })?;
        let credentials = authority.renew_credentials(&credentials, lifetime)?;
        let text = format!("{}{}", &text[..offset], toml::to_string(&LastTable { credentials })?);
        Ok(Replacement::prepare_file(path, &text)?)
    };
    let describe_failure = |path: &Path| format!("cannot renew {}", path.display());
    let files = paths.iter().map(|path| prepare_file(path).with_context(|| describe_failure(path)));
    for (path, file) in paths.iter().zip(files.collect::<anyhow::Result<Vec<_>>>()?) {
        file.commit_file().with_context(|| describe_failure(path))?;
    }
    Ok(())
}
