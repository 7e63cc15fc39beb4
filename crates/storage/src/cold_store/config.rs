//! The `[cold_store]` table of a validator's configuration.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};
use url::Url;

use super::build_error;
use super::s3_settings::resolve_settings;
use crate::Result;

/// Where archive segments go when they exceed the local budget (R8).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ColdStoreConfig {
    /// `file:///DIRECTORY`, which must exist, or `s3://BUCKET/PREFIX`. The query
    /// `?credentials=instance` permits S3 credentials from the instance metadata service.
    pub url: Url,
    /// Local segments beyond this size are moved, oldest first. The two newest always stay.
    pub local_budget_bytes: u64,
    /// S3 settings by their `object_store` names, such as `endpoint`, `region` and `access_key_id`.
    /// They override the `AWS_*` environment variables. Only `proxy_url` selects a proxy.
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub options: std::collections::BTreeMap<String, String>,
}

/// Omits the values of `options`, which can be credentials.
impl std::fmt::Debug for ColdStoreConfig {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ColdStoreConfig")
            .field("url", &self.url.as_str())
            .field("local_budget_bytes", &self.local_budget_bytes)
            .field("options", &self.options.keys())
            .finish()
    }
}

impl ColdStoreConfig {
    /// Returns a client and the prefix in `url`. Nothing is contacted yet.
    pub(super) fn build_client(&self) -> Result<(Arc<dyn ObjectStore>, ObjectPath)> {
        let prefix = ObjectPath::from_url_path(self.url.path()).map_err(build_error)?;
        let client: Arc<dyn ObjectStore> = match (self.url.scheme(), self.url.host_str()) {
            // It only removes objects; see `DirectoryUpload`.
            ("file", None) if self.options.is_empty() => Arc::new(LocalFileSystem::new()),
            ("file", None) => return Err(build_error("options apply only to an s3:// url")),
            ("s3", Some(bucket)) => {
                let retry = RetryConfig {
                    max_retries: 2,
                    retry_timeout: Duration::from_secs(10),
                    ..RetryConfig::default()
                };
                let environment = std::env::vars_os().filter_map(|(name, value)| {
                    Some((name.into_string().ok()?, value.into_string().ok()?))
                });
                let mut builder = AmazonS3Builder::new().with_config(
                    AmazonS3ConfigKey::Client(ClientConfigKey::ConnectTimeout),
                    "2s",
                );
                for (key, value) in resolve_settings(&self.url, &self.options, environment)? {
                    builder = builder.with_config(key, value);
                }
                let builder = builder.with_bucket_name(bucket).with_retry(retry);
                Arc::new(builder.build().map_err(build_error)?)
            }
            _ => {
                let url = &self.url;
                return Err(build_error(format!(
                    "url {url} is neither file:///DIRECTORY nor s3://BUCKET/PREFIX"
                )));
            }
        };
        Ok((client, prefix))
    }
}
