//! Compresses a reply if the caller accepts that.

use std::io::Write;

use axum::http::{HeaderMap, header};
use flate2::{Compression, write::GzEncoder};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ContentCoding {
    Identity,
    Gzip,
}

impl ContentCoding {
    /// Reads `Accept-Encoding`, in which the weight 0 excludes a coding.
    pub fn from_request(headers: &HeaderMap) -> Self {
        let values = headers.get_all(header::ACCEPT_ENCODING).into_iter();
        let mut codings = values.flat_map(|value| value.to_str().unwrap_or_default().split(','));
        let accepts_gzip = codings.any(|coding| {
            let (name, parameter) = coding.split_once(';').unwrap_or((coding, ""));
            let weight = parameter.split_once('=').map(|(_, text)| text.trim().parse::<f32>());
            name.trim().eq_ignore_ascii_case("gzip") && weight != Some(Ok(0.0))
        });
        if accepts_gzip { Self::Gzip } else { Self::Identity }
    }

    pub fn get_header_value(self) -> Option<&'static str> {
        (self == Self::Gzip).then_some("gzip")
    }

    pub fn encode_body(self, body: Vec<u8>) -> Vec<u8> {
        if self == Self::Identity {
            return body;
        }
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        let result = encoder.write_all(&body).and_then(|()| encoder.finish());
        result.expect("a vector accepts every write")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gzip_needs_a_positive_weight() {
        for (text, expected) in [
            ("gzip", ContentCoding::Gzip),
            ("br, GZIP ; q=0.5", ContentCoding::Gzip),
            ("gzip;q=0.0, br", ContentCoding::Identity),
            ("identity", ContentCoding::Identity),
        ] {
            let headers = HeaderMap::from_iter([(header::ACCEPT_ENCODING, text.parse().unwrap())]);
            assert_eq!(ContentCoding::from_request(&headers), expected, "{text}");
        }
    }
}
