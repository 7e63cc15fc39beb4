//! Requests to a directory or an S3 bucket, on a runtime of their own so that they can be cancelled.

use std::fmt::Display;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use object_store::path::Path as ObjectPath;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt};
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

use super::{Backend, ColdStoreConfig, build_error};
use crate::Result;
use crate::data_directory::Identity;
use crate::operation_tracker::OperationTracker;

/// The limit on one request to a directory, which may be a network mount. It equals the default
/// `timeout` of the S3 client.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest delay of a shutdown by the abort of an upload.
const ABORT_TIMEOUT: Duration = Duration::from_secs(3);

type SharedUpload = Arc<tokio::sync::Mutex<Box<dyn MultipartUpload>>>;

pub(super) struct ObjectBackend {
    client: Arc<dyn ObjectStore>,
    prefix: ObjectPath,
    /// The directory of a `file://` store.
    directory: Option<PathBuf>,
    tracker: Arc<OperationTracker>,
    cancellation: CancellationToken,
    /// `None` only during drop.
    runtime: Option<Runtime>,
}

impl ObjectBackend {
    pub fn open(
        config: &ColdStoreConfig,
        identity: &Identity,
        tracker: Arc<OperationTracker>,
    ) -> Result<Self> {
        let (client, prefix) = config.build_client()?;
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(4)
            .thread_name("cold-store-io")
            .enable_all()
            .build();
        Ok(Self {
            client,
            // Validators hold different certificates, so they must never share an object.
            prefix: prefix
                .join(identity.network_id.to_string())
                .join(identity.public_key.to_string()),
            directory: (config.url.scheme() == "file")
                .then(|| config.url.to_file_path().ok())
                .flatten(),
            tracker,
            cancellation: CancellationToken::new(),
            runtime: Some(runtime.map_err(build_error)?),
        })
    }

    fn get_object_path(&self, name: &str) -> ObjectPath {
        name.split('/').fold(self.prefix.clone(), ObjectPath::join)
    }

    fn upload_parts(
        &self,
        upload: &SharedUpload,
        parts: &mut dyn Iterator<Item = Result<Bytes>>,
    ) -> Result<()> {
        for part in parts {
            let (bytes, upload) = (part?, upload.clone());
            self.run_request(async move { upload.lock().await.put_part(bytes.into()).await })?;
        }
        let upload = upload.clone();
        self.run_request(async move { upload.lock().await.complete().await.map(drop) })
    }

    fn run_request<T: Send + 'static, E: Display + Send + 'static>(
        &self,
        request: impl Future<Output = Result<T, E>> + Send + 'static,
    ) -> Result<T> {
        let timeout = (self.directory.as_ref()).map_or(Duration::MAX, |_| DIRECTORY_TIMEOUT);
        let request = self.cancellation.clone().run_until_cancelled_owned(request);
        self.wait_for_future(timeout, request)?
            .ok_or_else(|| build_error("the request was cancelled"))?
            .map_err(build_error)
    }

    /// Runs `future` on the store's own runtime, so the caller can be any thread.
    fn wait_for_future<T: Send + 'static>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        let runtime = self
            .runtime
            .as_ref()
            .expect("the runtime exists until drop");
        let (sender, receiver) = std::sync::mpsc::channel();
        let output = self.tracker.track_operation(|| {
            let task = runtime.spawn(async move { sender.send(future.await) });
            receiver.recv_timeout(timeout).inspect_err(|_| task.abort())
        });
        output.map_err(|_| build_error(format!("no response within {timeout:?}")))
    }
}

/// Returns no bytes if the object is missing or ends before `range`.
async fn get_range(
    client: Arc<dyn ObjectStore>,
    path: ObjectPath,
    range: Range<u64>,
) -> object_store::Result<Bytes> {
    match client.get_range(&path, range.clone()).await {
        Err(object_store::Error::NotFound { .. }) => Ok(Bytes::new()),
        // A range after the end of a truncated object has no error kind of its own.
        Err(_) if (client.head(&path).await).is_ok_and(|head| head.size <= range.start) => {
            Ok(Bytes::new())
        }
        result => result,
    }
}

impl Backend for ObjectBackend {
    fn read_range(&self, name: &str, offset: u64, length: usize) -> Result<Bytes> {
        let mut ranges = self.read_ranges(&[(name.into(), offset)], length)?;
        Ok(ranges.pop().unwrap_or_default())
    }

    fn read_confirmed(&self, name: &str, offset: u64, length: usize) -> Result<Bytes> {
        self.read_range(name, offset, length)
    }

    fn read_ranges(&self, starts: &[(String, u64)], length: usize) -> Result<Vec<Bytes>> {
        let requests = starts.iter().map(|(name, offset)| {
            let range = *offset..offset + length as u64;
            get_range(self.client.clone(), self.get_object_path(name), range)
        });
        let ranges = self.run_request(try_join_all(Vec::from_iter(requests)))?;
        if ranges.iter().any(Bytes::is_empty) {
            self.check_access()?;
        }
        Ok(ranges)
    }

    fn write_object(
        &self,
        name: &str,
        parts: &mut dyn Iterator<Item = Result<Bytes>>,
    ) -> Result<()> {
        // The upload would create a missing directory below the mount point of an unmounted volume,
        // and the next mount would hide the only copy.
        self.check_access()?;
        let (client, path) = (self.client.clone(), self.get_object_path(name));
        let upload = self.run_request(async move { client.put_multipart(&path).await })?;
        let upload = SharedUpload::new(upload.into());
        self.upload_parts(&upload, parts).inspect_err(|_| {
            // Also after a cancellation: S3 stores the parts of an unfinished upload until its abort.
            let request = async move { upload.lock().await.abort().await.map_err(build_error) };
            if let Err(error) = self.wait_for_future(ABORT_TIMEOUT, request).flatten() {
                tracing::warn!(name, %error, "cannot abort an upload; its parts may remain");
            }
        })
    }

    fn remove_object(&self, name: &str) -> Result<()> {
        let (client, path) = (self.client.clone(), self.get_object_path(name));
        self.run_request(async move {
            match client.delete(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                result => result,
            }
        })
    }

    fn check_access(&self) -> Result<()> {
        if let Some(directory) = self.directory.clone() {
            return self.run_request(async move {
                (tokio::fs::metadata(&directory).await.map(drop))
                    .map_err(|error| format!("directory {}: {error}", directory.display()))
            });
        }
        // No object has this prefix, so the listing is empty if the bucket exists.
        let (client, prefix) = (self.client.clone(), self.get_object_path("access-check"));
        self.run_request(async move { client.list_with_delimiter(Some(&prefix)).await.map(drop) })
    }

    fn cancel_requests(&self) {
        self.cancellation.cancel();
    }
}

impl Drop for ObjectBackend {
    fn drop(&mut self) {
        // A plain drop panics inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
