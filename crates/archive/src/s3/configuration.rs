//! Configures `object_store` from an archive's URL and the environment.

use std::{env, fmt::Display, fs};

use mergeledger_types::is_loopback_host;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum, S3ConditionalPut};
use object_store::{ClientConfigKey, RetryConfig};
use reqwest::Certificate;
use url::Url;

use super::transport::Connector;
use crate::location::{S3Location, parse_endpoint};
use crate::progress::ProgressMonitor;

/// The settings that are part of a request's signature.
const SIGNED_SETTINGS: [(AmazonS3ConfigKey, &str); 4] = [
    (AmazonS3ConfigKey::AccessKeyId, "AWS_ACCESS_KEY_ID"),
    (AmazonS3ConfigKey::SecretAccessKey, "AWS_SECRET_ACCESS_KEY"),
    (AmazonS3ConfigKey::Token, "AWS_SESSION_TOKEN"),
    (AmazonS3ConfigKey::Region, "the parameter region, or AWS_REGION,"),
];

pub fn create_store(location: &S3Location, monitor: ProgressMonitor) -> Result<AmazonS3, String> {
    // This fails only if the process already has a provider.
    #[expect(deprecated, reason = "the alternative provider is a second, large C library")]
    rustls::crypto::ring::default_provider().install_default().ok();
    // Callers repeat failed calls, and should report an outage early.
    let retry = RetryConfig { retry_timeout: monitor.timeout / 3, ..RetryConfig::default() };
    let builder = configure_s3(AmazonS3Builder::from_env(), location)?.with_retry(retry);
    let connector = Connector { monitor, authorities: load_authorities()? };
    builder.with_http_connector(connector).build().map_err(|error| error.to_string())
}

/// Returns the certificates that replace the platform's, as they do in Amazon's own tools.
fn load_authorities() -> Result<Option<Vec<Certificate>>, String> {
    let Some(path) = env::var_os("AWS_CA_BUNDLE").filter(|path| !path.is_empty()) else {
        return Ok(None);
    };
    let describe_error = |error: &dyn Display| format!("AWS_CA_BUNDLE {}: {error}", path.display());
    let pem = fs::read(&path).map_err(|error| describe_error(&error))?;
    match Certificate::from_pem_bundle(&pem).map_err(|error| describe_error(&error))? {
        certificates if certificates.is_empty() => Err(describe_error(&"no PEM certificate")),
        certificates => Ok(Some(certificates)),
    }
}

fn configure_s3(
    mut builder: AmazonS3Builder,
    location: &S3Location,
) -> Result<AmazonS3Builder, String> {
    let has_keys = builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some();
    if !has_keys && !location.uses_instance_credentials {
        return Err("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or add the URL parameter \
                    credentials=instance to use the role of the machine or container"
            .to_owned());
    }
    if let Some(endpoint) = &location.endpoint {
        let allows_http = endpoint.starts_with("http://").to_string();
        builder = builder
            .with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp), allows_http);
    }
    // An endpoint from the environment appears in error messages too.
    let mut keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint].into_iter();
    if let Some(endpoint) = keys.find_map(|key| builder.get_config_value(&key)) {
        let endpoint = parse_endpoint(&endpoint)?;
        check_encryption(&endpoint)?;
        builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    }
    // Otherwise `AWS_ALLOW_HTTP` would turn off the proxy of an HTTPS endpoint.
    let endpoint = builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint);
    if !endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")) {
        builder = builder.with_allow_http(false);
    }
    if let Some(region) = &location.region {
        builder = builder.with_region(region);
    }
    for (key, name) in SIGNED_SETTINGS {
        check_setting(name, &builder.get_config_value(&key).unwrap_or_default())?;
    }
    // A bucket with Object Lock requires a checksum, and some servers lack `DeleteObjects`.
    builder = builder.with_checksum_algorithm(Checksum::SHA256).with_disable_bulk_delete(true);
    Ok(builder.with_bucket_name(&location.bucket).with_conditional_put(S3ConditionalPut::ETagMatch))
}

fn check_encryption(endpoint: &str) -> Result<(), String> {
    let url = Url::parse(endpoint).map_err(|error| error.to_string())?;
    if url.scheme() == "https" || url.host_str().is_some_and(is_loopback_host) {
        return Ok(());
    }
    Err(format!(
        "endpoint {endpoint} is not localhost or a loopback address, so it would get all payments \
         in clear; use https://, or a tunnel on this machine"
    ))
}

/// The error does not quote `value`, which may be a secret.
fn check_setting(name: &str, value: &str) -> Result<(), String> {
    let defect = match value.chars().find(|character| character.is_control()) {
        Some('\n' | '\r') => "a line break",
        Some(_) => "a control character",
        None if value.trim() != value => "a leading or trailing space",
        None => return Ok(()),
    };
    Err(format!("{name} contains {defect}; remove it"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_is_limited_to_loopback() {
        // This opens no connection.
        for (endpoint, is_accepted) in
            [("http://[::1]:9", true), ("https://192.0.2.1", true), ("http://192.0.2.1", false)]
        {
            let builder = AmazonS3Builder::new().with_access_key_id("key");
            let location = S3Location { endpoint: Some(endpoint.to_owned()), ..Default::default() };
            assert_eq!(configure_s3(builder.clone(), &location).is_ok(), is_accepted, "{endpoint}");
            let from_environment = builder.with_endpoint(endpoint).with_allow_http(true);
            let result = configure_s3(from_environment, &S3Location::default());
            assert_eq!(result.is_ok(), is_accepted, "{endpoint}");
        }
    }

    #[test]
    fn missing_keys_are_an_error() {
        let message = configure_s3(AmazonS3Builder::new(), &S3Location::default()).unwrap_err();
        assert!(message.starts_with("set AWS_ACCESS_KEY_ID"), "{message}");
    }
}
