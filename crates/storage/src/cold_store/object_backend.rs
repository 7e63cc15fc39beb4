//! Requests to a directory or an S3 bucket, on a runtime of their own so that they can be cancelled.

use std::fmt::Display;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{TryFutureExt, try_join_all};
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::backend::{CONCURRENT_PART_COUNT, read_object_file};
use super::directory_binding::DirectoryBinding;
use super::directory_upload::DirectoryUpload;
use super::s3_settings::find_proxy_address;
use super::{Backend, ColdStoreConfig, build_error};
use crate::data_directory::Identity;
use crate::error::WithPath;
use crate::operation_tracker::OperationTracker;
use crate::{Directory, DiskFileSystem, File, OpenMode, Result};

/// The limit on one request to a directory, which may be a network mount. It equals the default
/// `timeout` of the S3 client.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest delay of a shutdown by the abort of an upload.
const ABORT_TIMEOUT: Duration = Duration::from_secs(3);

/// A read of a directory with at least this length bypasses the page cache.
const MIN_DIRECT_READ_BYTES: usize = 1 << 20;

pub(super) struct ObjectBackend {
    client: Arc<dyn ObjectStore>,
    prefix: ObjectPath,
    /// The directory of a `file://` store.
    directory: Option<Directory>,
    /// Unset for a reader, which writes no object.
    binding: OnceLock<Arc<Mutex<DirectoryBinding>>>,
    /// `NETWORK_ID/PUBLIC_KEY`, the end of `prefix`.
    owner_path: String,
    /// The start of each error of a request. It names the proxy, if there is one.
    error_prefix: String,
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
            .max_blocking_threads(4 + CONCURRENT_PART_COUNT)
            .thread_name("cold-store-io")
            // At a thread limit no blocking thread can start, so the first starts now and none exits.
            .thread_keep_alive(Duration::MAX)
            .enable_all()
            .build()
            .inspect(|runtime| drop(runtime.spawn_blocking(|| {})));
        // Validators hold different certificates, so they must never share an object.
        let owner_path = format!("{}/{}", identity.network_id, identity.public_key);
        Ok(Self {
            client,
            prefix: owner_path.split('/').fold(prefix, ObjectPath::join),
            owner_path,
            error_prefix: find_proxy_address(&config.options)
                .map_or_else(String::new, |address| format!("with proxy {address}: ")),
            directory: (config.url.scheme() == "file")
                .then(|| config.url.to_file_path().ok())
                .flatten()
                .map(|path| DiskFileSystem::get_directory(&path))
                .transpose()?,
            binding: OnceLock::new(),
            tracker,
            cancellation: CancellationToken::new(),
            runtime: Some(runtime.map_err(build_error)?),
        })
    }

    fn get_object_path(&self, name: &str) -> ObjectPath {
        name.split('/').fold(self.prefix.clone(), ObjectPath::join)
    }

    /// Returns the directory of the objects in a `file://` store.
    fn get_object_directory(&self) -> Option<Directory> {
        Some((self.directory.as_ref()?).get_subdirectory(&self.owner_path))
    }

    /// Reads a directory with `read_file`, because `object_store` fails a whole read for one bad sector.
    fn read_objects(
        &self,
        starts: &[(String, u64)],
        length: usize,
        read_file: fn(&File, u64, usize) -> Result<Bytes>,
    ) -> Result<Vec<Bytes>> {
        let mode = match length {
            MIN_DIRECT_READ_BYTES.. => OpenMode::Read,
            _ => OpenMode::ReadCached,
        };
        let requests = starts.iter().cloned().map(|(name, offset)| {
            let (client, path) = (self.client.clone(), self.get_object_path(&name));
            let directory = self.get_object_directory();
            async move {
                let Some(directory) = directory else {
                    let result = get_range(client, path, offset..offset + length as u64).await;
                    return result.map_err(|error| error.to_string());
                };
                run_blocking(move || match directory.find_file(&name, mode)? {
                    Some(file) => read_file(&file, offset, length),
                    None => Ok(Bytes::new()),
                })
                .await
            }
        });
        let ranges = self.run_request(try_join_all(Vec::from_iter(requests)))?;
        if ranges.iter().any(Bytes::is_empty) {
            self.check_access()?;
        }
        Ok(ranges)
    }

    /// Runs the request that `write_part` returns for each of `parts`, `part_count` at once and beside the
    /// read of the next part.
    fn upload_parts<F: Future<Output = Result<(), String>> + Send + 'static>(
        &self,
        parts: &mut dyn Iterator<Item = Result<Bytes>>,
        part_count: usize,
        mut write_part: impl FnMut(Bytes) -> F,
    ) -> Result<()> {
        // Dropping it cancels the requests.
        let mut requests = JoinSet::new();
        for part in parts {
            let request = write_part(part?);
            requests = self.run_request(async move {
                limit_requests(&mut requests, part_count - 1).await?;
                requests.spawn(request);
                Ok::<_, String>(requests)
            })?;
        }
        self.run_request(async move { limit_requests(&mut requests, 0).await })
    }

    fn write_directory_object(
        &self,
        directory: Directory,
        name: &str,
        parts: &mut dyn Iterator<Item = Result<Bytes>>,
        part_count: usize,
    ) -> Result<()> {
        let owned_name = name.to_owned();
        let start_upload = move || DirectoryUpload::start_upload(&directory, &owned_name);
        let upload = Arc::new(self.run_request(run_blocking(start_upload))?);
        let mut write_object = || {
            let mut length = 0;
            self.upload_parts(parts, part_count, |bytes| {
                let (upload, offset) = (upload.clone(), length);
                length += bytes.len() as u64;
                run_blocking(move || upload.write_part(offset, &bytes))
            })?;
            // Two requests, so that no rename follows an fsync that exceeded its timeout.
            let [synced, completed] = [upload.clone(), upload.clone()];
            self.run_request(run_blocking(move || synced.sync_content(length)))?;
            self.run_request(run_blocking(move || completed.complete_upload()))
        };
        write_object()
            .inspect_err(|_| self.abort_upload(name, run_blocking(move || upload.abort_upload())))
    }

    fn write_bucket_object(
        &self,
        name: &str,
        parts: &mut dyn Iterator<Item = Result<Bytes>>,
        part_count: usize,
    ) -> Result<()> {
        let (client, path) = (self.client.clone(), self.get_object_path(name));
        let mut upload = self.run_request(async move { client.put_multipart(&path).await })?;
        let result = self.upload_parts(parts, part_count, |bytes| {
            (upload.put_part(bytes.into())).map_err(|error| error.to_string())
        });
        let upload = Arc::new(tokio::sync::Mutex::new(upload));
        let completed = upload.clone();
        let complete_upload = async move { completed.lock().await.complete().await.map(drop) };
        (result.and_then(|()| self.run_request(complete_upload))).inspect_err(|_| {
            self.abort_upload(name, async move { upload.lock().await.abort().await })
        })
    }

    /// Runs `request` also after a cancellation: S3 stores the parts of an unfinished upload until its abort.
    fn abort_upload<E: Display + Send + 'static>(
        &self,
        name: &str,
        request: impl Future<Output = Result<(), E>> + Send + 'static,
    ) {
        let result = self.wait_for_future(ABORT_TIMEOUT, request);
        if let Err(error) = result.and_then(|result| result.map_err(build_error)) {
            tracing::warn!(name, %error, "cannot abort an upload; its parts may remain");
        }
    }

    fn run_request<T: Send + 'static, E: Display + Send + 'static>(
        &self,
        request: impl Future<Output = Result<T, E>> + Send + 'static,
    ) -> Result<T> {
        let timeout = (self.directory.as_ref()).map_or(Duration::MAX, |_| DIRECTORY_TIMEOUT);
        let request = self.cancellation.clone().run_until_cancelled_owned(request);
        self.wait_for_future(timeout, request)?
            .ok_or_else(|| build_error("the request was cancelled"))?
            .map_err(|error| build_error(format!("{}{error}", self.error_prefix)))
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

/// Waits until at most `max_count` of `requests` are running, or one has failed.
async fn limit_requests(
    requests: &mut JoinSet<Result<(), String>>,
    max_count: usize,
) -> Result<(), String> {
    while requests.len() > max_count
        && let Some(result) = requests.join_next().await
    {
        result.map_err(|error| error.to_string())??;
    }
    Ok(())
}

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T, String> {
    let result = tokio::task::spawn_blocking(operation).await;
    (result.map_err(|error| error.to_string())?).map_err(|error| error.to_string())
}

/// Returns no bytes if the S3 object is missing or ends before `range`.
async fn get_range(
    client: Arc<dyn ObjectStore>,
    path: ObjectPath,
    range: Range<u64>,
) -> object_store::Result<Bytes> {
    match client.get_range(&path, range.clone()).await {
        // A missing bucket, or a gateway without a route, also has the status 404.
        Err(object_store::Error::NotFound { source, .. })
            if source.to_string().contains("NoSuchKey") =>
        {
            Ok(Bytes::new())
        }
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
        let mut ranges =
            self.read_objects(&[(name.into(), offset)], length, File::read_confirmed)?;
        Ok(ranges.pop().unwrap_or_default())
    }

    fn read_ranges(&self, starts: &[(String, u64)], length: usize) -> Result<Vec<Bytes>> {
        self.read_objects(starts, length, read_object_file)
    }

    fn write_object(
        &self,
        name: &str,
        parts: &mut dyn Iterator<Item = Result<Bytes>>,
        part_count: usize,
    ) -> Result<()> {
        // The upload would create a missing directory below the mount point of an unmounted volume,
        // and the next mount would hide the only copy.
        self.check_access()?;
        match self.get_object_directory() {
            Some(directory) => {
                self.write_directory_object(directory, name, parts, part_count)?;
                // The volume can have been unmounted since the first check.
                self.check_access()
            }
            None => self.write_bucket_object(name, parts, part_count),
        }
    }

    fn write_small_object(&self, name: &str, content: Bytes) -> Result<()> {
        if self.directory.is_some() {
            return self.write_object(name, &mut std::iter::once(Ok(content)), 1);
        }
        let (client, path) = (self.client.clone(), self.get_object_path(name));
        self.run_request(async move { client.put(&path, content.into()).await.map(drop) })
    }

    fn bind_data_directory(&self, data_directory: &Directory, has_evicted: bool) {
        let load = || Arc::new(DirectoryBinding::load(data_directory, has_evicted).into());
        if self.directory.is_some() {
            self.binding.get_or_init(load);
        }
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
        if let Some((store, objects)) = self.directory.clone().zip(self.get_object_directory()) {
            let binding = self.binding.get().cloned();
            let check_directory = run_blocking(move || match binding {
                Some(binding) => binding.lock().check_store(&store, &objects),
                None => (std::fs::metadata(store.get_path()).map(drop)).with_path(store.get_path()),
            });
            return self.run_request(check_directory.map_err(|error| format!("directory {error}")));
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
