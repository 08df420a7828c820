//! Parses the TOML files that contain a private key.

use serde::de::DeserializeOwned;

/// The error names the line and the cause. Unlike the parser's own, it does not quote that line,
/// which could put the key in a log.
pub fn parse_secret_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = text.bytes().take(offset).filter(|byte| *byte == b'\n').count() + 1;
        format!("line {line_number}: {}", error.message())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_names_the_line_without_quoting_it() {
        let text = "id = 1\nprivate_key_pem = \"SECRET\n";
        let message = parse_secret_toml::<toml::Table>(text).unwrap_err();
        assert!(message.starts_with("line 2: ") && !message.contains("SECRET"), "{message}");
    }
}
