//! Checks a page of `ListObjectsV2`, and removes the keys that no object can have.
//!
//! `object_store` fails the whole listing for a key with `//` or a control character, and takes the
//! directory marker `NAME/` for the object `NAME`. It also ignores `IsTruncated`, so any page
//! without a continuation token would end the listing.

use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

/// Another root element, such as a proxy's error page has, must not pass for an empty listing.
#[derive(Deserialize, Serialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Document {
    ListBucketResult {
        #[serde(default)]
        contents: Vec<ListedObject>,
        #[serde(default)]
        common_prefixes: Vec<ListedPrefix>,
        is_truncated: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        next_continuation_token: Option<String>,
    },
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "PascalCase")]
struct ListedObject {
    key: String,
    size: u64,
    last_modified: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    e_tag: Option<String>,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "PascalCase")]
struct ListedPrefix {
    prefix: String,
}

/// `query` is that of the page's request.
pub fn sanitize_page(xml: &[u8], query: &str) -> Result<String, HttpError> {
    let mut document = quick_xml::de::from_reader(xml).map_err(create_decode_error)?;
    let Document::ListBucketResult {
        contents,
        common_prefixes,
        is_truncated,
        next_continuation_token,
    } = &mut document;
    next_continuation_token.take_if(|token| token.is_empty());
    let mut parameters = url::form_urlencoded::parse(query.as_bytes());
    match next_continuation_token {
        None if *is_truncated => {
            return Err(create_decode_error(
                "IsTruncated is true, but NextContinuationToken is missing; the server must \
                 support ListObjectsV2",
            ));
        }
        Some(token) if parameters.any(|it| it.0 == "continuation-token" && it.1 == *token) => {
            return Err(create_decode_error("NextContinuationToken repeats the request's token"));
        }
        _ => {}
    }
    let is_name = |key: &str| Path::parse(key).is_ok_and(|path| path.as_ref() == key);
    contents.retain(|object| is_name(&object.key));
    common_prefixes.retain(|listed| listed.prefix.strip_suffix('/').is_some_and(is_name));
    quick_xml::se::to_string(&document).map_err(create_decode_error)
}

fn create_decode_error(error: impl std::fmt::Display) -> HttpError {
    HttpError::new_boxed(HttpErrorKind::Decode, format!("malformed listing: {error}").into())
}
