//! What the requests of one gateway share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use delmora_client::{Client, check_signing_key};
use delmora_iso20022::Message;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::directory::DecryptionKey;
use delmora_types::{MemberId, MemberKey, SigningKey, TransferBody};
use parking_lot::RwLock;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep};

use crate::config::GatewayConfig;
use crate::date_markers::IdKinds;
use crate::details::{DetailsError, KeyRing};
use crate::directory::Directory;
use crate::open_bytes::MAX_OPEN_BYTES;
use crate::payments::alias_lookups::AliasLookups;
use crate::payments::detached::DetachedPayments;
use crate::payments::open_claims::OpenClaims;
use crate::statement_reader::StatementReader;
use crate::work::map_items;

/// The longest time between two proofs of the directory, and between two tests of the signing key.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// Each holds up to 3 MB.
pub(crate) const MAX_READER_COUNT: usize = 64;
/// The ids and markers that all messages look up at once. Each result has a receipt of a few kB.
pub(crate) const MAX_OPEN_LOOKUP_COUNT: usize = 32_768;

/// The start and the result of the last run of a request that concurrent callers share.
#[derive(Default)]
struct SharedRequest(Mutex<Option<(Instant, Result<(), delmora_client::Error>)>>);

impl SharedRequest {
    /// Returns the result of a run that started after this call.
    async fn run_request(
        &self,
        request: impl Future<Output = Result<(), delmora_client::Error>>,
    ) -> Result<(), delmora_client::Error> {
        let called_at = Instant::now();
        let mut last_run = self.0.lock().await;
        match &*last_run {
            Some((started_at, result)) if *started_at >= called_at => result.clone(),
            _ => last_run.insert((Instant::now(), request.await)).1.clone(),
        }
    }
}

/// One member's gateway.
pub struct Gateway {
    pub(crate) config: GatewayConfig,
    pub(crate) client: Client,
    pub(crate) member: MemberId,
    pub(crate) secret_key: SigningKey,
    /// Why `secret_key` failed its last test, if it is in a device.
    signing_error: RwLock<Option<String>>,
    pub(crate) key_ring: KeyRing,
    pub(crate) id_kinds: IdKinds,
    pub(crate) open_claims: OpenClaims,
    pub(crate) alias_lookups: AliasLookups,
    pub(crate) predecessor_lookups: Semaphore,
    pub(crate) detached_payments: DetachedPayments,
    pub(crate) statement: StatementReader,
    pub(crate) open_bytes: Arc<Semaphore>,
    pub(crate) readers: Arc<Semaphore>,
    directory: RwLock<Arc<Directory>>,
    /// The Unix time before which provably no later directory is in force.
    directory_expiry_ms: AtomicU64,
    /// Why the last proof of the directory failed.
    directory_error: RwLock<Option<String>>,
    directory_proof: SharedRequest,
    directory_refresh: SharedRequest,
}

impl Gateway {
    /// Loads the decryption keys. `client` needs `has_ledger_ids`, and its `submit_timeout` should be the
    /// payment timeout. The runtime must have several threads.
    pub fn new(
        config: GatewayConfig,
        client: Client,
        member_key: MemberKey<SigningKey>,
    ) -> Result<Arc<Self>> {
        let keys = config
            .decryption_key_files
            .iter()
            .map(|path| DecryptionKey::load(path));
        let keys = keys
            .collect::<Result<_, _>>()
            .context("decryption_key_files")?;
        Ok(Arc::new(Self {
            member: member_key.id,
            secret_key: member_key.secret_key,
            signing_error: RwLock::new(Some("the signing key is not tested yet".into())),
            key_ring: KeyRing::new(member_key.id, keys, config.lost_encryption_keys.clone()),
            id_kinds: IdKinds::default(),
            open_claims: OpenClaims::default(),
            alias_lookups: AliasLookups::default(),
            predecessor_lookups: Semaphore::new(MAX_OPEN_LOOKUP_COUNT),
            detached_payments: DetachedPayments::default(),
            statement: StatementReader::new(client.clone(), member_key.id),
            open_bytes: Arc::new(Semaphore::new(MAX_OPEN_BYTES)),
            readers: Arc::new(Semaphore::new(MAX_READER_COUNT)),
            directory: RwLock::new(Arc::new(Directory::new(client.get_configuration()))),
            directory_expiry_ms: AtomicU64::new(0),
            directory_error: RwLock::new(Some("the directory is not proved yet".into())),
            directory_proof: SharedRequest::default(),
            directory_refresh: SharedRequest::default(),
            config,
            client,
        }))
    }

    /// Returns the directory of the latest known configuration.
    pub(crate) fn get_directory(&self) -> Arc<Directory> {
        let (configuration, directory) = (
            self.client.get_configuration(),
            self.directory.read().clone(),
        );
        if directory.configuration.get_number() >= configuration.get_number() {
            return directory;
        }
        let directory = Arc::new(Directory::new(configuration));
        *self.directory.write() = directory.clone();
        directory
    }

    /// Returns the directory after a request to the validators that started after this call.
    pub(crate) async fn refresh_directory(&self) -> Result<Arc<Directory>, delmora_client::Error> {
        let request = async { self.client.fetch_configuration().await.map(drop) };
        self.directory_refresh.run_request(request).await?;
        Ok(self.get_directory())
    }

    /// Returns for how long the known directory provably stays in force.
    fn get_directory_validity(&self) -> Duration {
        let expiry_ms = self.directory_expiry_ms.load(Relaxed);
        Duration::from_millis(expiry_ms.saturating_sub(get_unix_time_ms()))
    }

    /// Proves that the known directory is in force, unless that is proved for longer than `min_validity`.
    async fn prove_directory(&self, min_validity: Duration) -> Result<(), delmora_client::Error> {
        let request = async {
            if self.get_directory_validity() > min_validity {
                return Ok(());
            }
            let result = self.client.prove_current_configuration().await;
            *self.directory_error.write() = (result.as_ref().err())
                .map(|error| format!("the directory is not proved to be current: {error}"));
            self.directory_expiry_ms.fetch_max(result?, Relaxed);
            Ok(())
        };
        self.directory_proof.run_request(request).await
    }

    /// Returns the directory that is provably in force. A payment is signed with no other.
    pub(crate) async fn get_current_directory(
        &self,
    ) -> Result<Arc<Directory>, delmora_client::Error> {
        if self.get_directory_validity().is_zero() {
            Box::pin(self.prove_directory(Duration::ZERO)).await?;
        }
        Ok(self.get_directory())
    }

    /// Fails if the gateway cannot pay for its member, or read all of its payments.
    pub(crate) fn check_keys(&self) -> Result<(), String> {
        let (directory, member) = (self.get_directory(), self.member);
        let info = (directory.configuration.find_member(member))
            .filter(|info| info.has_key(self.secret_key.get_public_key()))
            .ok_or_else(|| {
                format!(
                    "the signing key is not that of member {member} in the latest configuration"
                )
            })?;
        if info.is_suspended {
            return Err(format!("member {member} is suspended"));
        }
        self.signing_error.read().clone().map_or(Ok(()), Err)?;
        (self.key_ring.check_keys(&directory)).map_err(|error| error.to_string())?;
        let latest = (directory.find_entry(member)).and_then(|entry| entry.keys.last());
        if let Some(key) = latest.map(|key| key.encryption_key)
            && self.config.lost_encryption_keys.contains(&key)
        {
            return Err(format!(
                "lost_encryption_keys has {key}, the latest key of member {member}; add a new key to the directory"
            ));
        }
        self.directory_error.read().clone().map_or(Ok(()), Err)?;
        self.check_marker_quota()
    }

    /// Keeps the directory and the results of [`Self::check_keys`] current, and logs each new problem.
    pub(crate) async fn follow_directory(&self) -> ! {
        let test_signing_key = async {
            loop {
                let signing_error = check_signing_key(&self.secret_key).await.err();
                *self.signing_error.write() = signing_error.map(|error| error.to_string());
                self.retry_refused_marker().await;
                sleep(REFRESH_INTERVAL).await;
            }
        };
        let renew_proof = async {
            let mut last_result = Ok(());
            loop {
                _ = self.prove_directory(Duration::MAX).await;
                let result = self.check_keys();
                match &result {
                    Err(error) if result != last_result => tracing::warn!("not ready: {error}"),
                    Ok(()) if result != last_result => tracing::info!("ready"),
                    _ => {}
                }
                last_result = result;
                let interval = self.get_directory_validity() / 3;
                sleep(interval.clamp(MIN_REFRESH_INTERVAL, REFRESH_INTERVAL)).await;
            }
        };
        tokio::select! {
            never = test_signing_key => never,
            never = renew_proof => never,
        }
    }

    /// Decrypts the details of each of `bodies`, with a later directory if the known one lacks a key.
    pub(crate) async fn decrypt_bodies(
        &self,
        bodies: &[&TransferBody],
    ) -> Result<Vec<Result<Message, DetailsError>>, delmora_client::Error> {
        let decrypt_all = |directory: Arc<Directory>| {
            map_items(bodies.to_vec(), |body| {
                self.key_ring.decrypt_details(&directory, body)
            })
        };
        let results = decrypt_all(self.get_directory());
        match results
            .iter()
            .any(|result| matches!(result, Err(DetailsError::UnknownKey(_))))
        {
            true => Ok(decrypt_all(self.refresh_directory().await?)),
            false => Ok(results),
        }
    }
}
