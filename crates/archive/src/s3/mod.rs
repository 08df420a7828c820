//! Objects in an S3 bucket. See `journal/backup.md` for what is assumed of the server.

mod configuration;
mod listing;
mod transport;

use std::sync::{Arc, mpsc};
use std::{io, ops::Range};

use bytes::Bytes;
use futures_util::TryStreamExt;
use mergeledger_storage::ObjectVersion;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutOptions};
use serde::Deserialize;
use tokio::runtime::{Builder, Runtime};
use xxhash_rust::xxh3::xxh3_64;

use crate::ObjectEntry;
use crate::backend::{Backend, WriteMode, allocate_buffer};
use crate::location::S3Location;
use crate::pacing::TransferRate;
use crate::progress::ProgressMonitor;

/// An error becomes part of the node's status.
const MAX_ERROR_CHARACTER_COUNT: usize = 500;

pub struct S3Backend {
    bucket: String,
    store: Arc<dyn ObjectStore>,
    monitor: ProgressMonitor,
    /// `None` only during the drop.
    runtime: Option<Runtime>,
}

/// The other fields of an error's body can repeat the request's credentials.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ErrorDocument {
    code: String,
    #[serde(default)]
    message: String,
}

impl S3Backend {
    pub fn new(location: &S3Location, monitor: ProgressMonitor) -> Result<Self, String> {
        let store = configuration::create_store(location, monitor.clone())?;
        let store = Arc::new(PrefixStore::new(store, location.prefix.clone()));
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.thread_name("archive").worker_threads(1).enable_all().build();
        let runtime = Some(runtime.map_err(|error| error.to_string())?);
        Ok(Self { bucket: location.bucket.clone(), store, monitor, runtime })
    }

    fn run_request<T: Send + 'static, F>(
        &self,
        name: &str,
        create_request: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> io::Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let runtime = self.runtime.as_ref().expect("the runtime exists until the drop");
        let _context = runtime.enter();
        let request = create_request(Arc::clone(&self.store), name.into());
        let (sender, receiver) = mpsc::sync_channel(1);
        runtime.spawn(async move { sender.send(request.await).ok() });
        self.monitor.track_request(|| {
            let result = receiver.recv().expect("a request does not panic");
            result.map_err(|error| self.convert_error(error))
        })
    }

    fn convert_error(&self, error: object_store::Error) -> io::Error {
        let text = error.to_string();
        let parse_document = |offset| quick_xml::de::from_str(&text[offset..]).ok();
        let document: Option<ErrorDocument> = text.find("<Error>").and_then(parse_document);
        let message = match (document.as_ref().map(|document| document.code.as_str()), error) {
            (Some("NoSuchBucket"), _) => format!("the bucket {:?} does not exist", self.bucket),
            (Some("InvalidRange"), _) => return io::ErrorKind::UnexpectedEof.into(),
            (_, object_store::Error::NotFound { .. }) => return io::ErrorKind::NotFound.into(),
            (_, object_store::Error::AlreadyExists { .. }) => {
                return io::ErrorKind::AlreadyExists.into();
            }
            _ => document.map_or(text, |ErrorDocument { code, message }| {
                format!("the server answered {code}: {message}")
            }),
        };
        let characters = message.chars().filter(|character| !character.is_control());
        io::Error::other(String::from_iter(characters.take(MAX_ERROR_CHARACTER_COUNT)))
    }
}

/// A listing and a `HEAD` response may differ in the ETag's quotes and in the time's precision.
fn convert_to_version(metadata: &ObjectMeta) -> ObjectVersion {
    let etag = metadata.e_tag.as_deref().unwrap_or_default().trim_matches('"');
    let tag = match etag.is_empty() {
        true => metadata.last_modified.timestamp() as u64,
        false => xxh3_64(etag.as_bytes()),
    };
    ObjectVersion { byte_count: metadata.size, tag }
}

impl Drop for S3Backend {
    /// A plain drop of the runtime would panic in an async context.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Backend for S3Backend {
    fn write_object(
        &self,
        name: &str,
        bytes: Bytes,
        mode: WriteMode,
        rate: Option<TransferRate>,
    ) -> io::Result<()> {
        let mode = match mode {
            WriteMode::Create => PutMode::Create,
            WriteMode::Overwrite => PutMode::Overwrite,
        };
        let mut options = PutOptions::from(mode);
        options.extensions.insert(rate);
        self.run_request(name, |store, path| async move {
            store.put_opts(&path, bytes.into(), options).await.map(drop)
        })
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.run_request(name, |store, path| async move {
            let response = store.get_opts(&path, GetOptions::new().with_range(range)).await?;
            let byte_count = response.range.end.saturating_sub(response.range.start);
            let create_error = |source| object_store::Error::Generic { store: "S3", source };
            let mut bytes =
                allocate_buffer(byte_count).map_err(|error| create_error(error.into()))?;
            let mut chunks = response.into_stream();
            while let Some(chunk) = chunks.try_next().await? {
                if (bytes.len() + chunk.len()) as u64 > byte_count {
                    return Err(create_error(
                        format!("the body exceeds {byte_count} bytes").into(),
                    ));
                }
                bytes.extend_from_slice(&chunk);
            }
            Ok(bytes.into())
        })
    }

    fn get_object_version(&self, name: &str) -> io::Result<ObjectVersion> {
        let metadata =
            self.run_request(name, |store, path| async move { store.head(&path).await })?;
        Ok(convert_to_version(&metadata))
    }

    fn list_objects(&self, directory: &str) -> io::Result<Vec<ObjectEntry>> {
        self.run_request(directory, |store, path| {
            let entries = store.list(Some(&path)).map_ok(|metadata| ObjectEntry {
                version: convert_to_version(&metadata),
                name: metadata.location.into(),
            });
            entries.try_collect()
        })
    }

    fn list_directories(&self, directory: &str) -> io::Result<Vec<String>> {
        let listing = self.run_request(directory, |store, path| async move {
            store.list_with_delimiter(Some(&path)).await
        })?;
        Ok(listing.common_prefixes.iter().filter_map(Path::filename).map(str::to_owned).collect())
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.run_request(name, |store, path| async move { store.delete(&path).await })
    }
}
