//! What the requests of one gateway share.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use delmora_client::{Client, check_signing_key};
use delmora_iso20022::Message;
use delmora_types::directory::DecryptionKey;
use delmora_types::{MemberId, MemberKey, SigningKey, TransferBody};
use jiff::civil::Date;
use parking_lot::RwLock;
use tokio::sync::{Mutex, OnceCell, Semaphore};
use tokio::time::Instant;

use crate::config::GatewayConfig;
use crate::details::{DetailsError, KeyRing};
use crate::directory::Directory;
use crate::statement_reader::StatementReader;
use crate::work::map_items;

/// Less than the time between a key's proof and its first use.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// The bodies of the requests that are being read or whose payments are open.
const MAX_OPEN_BYTES: usize = 256_000_000;
/// Each holds a stream of a validator, and up to 10,000 entries.
const MAX_READER_COUNT: usize = 64;

/// One member's gateway.
pub struct Gateway {
    pub(crate) config: GatewayConfig,
    pub(crate) client: Client,
    pub(crate) member: MemberId,
    pub(crate) secret_key: SigningKey,
    /// Why `secret_key` failed its last test, if it is in a device.
    signing_error: RwLock<Option<String>>,
    pub(crate) key_ring: KeyRing,
    /// For each settlement date, whether the ledger's kind of ids is this gateway's.
    pub(crate) id_kinds: RwLock<HashMap<Date, Arc<OnceCell<bool>>>>,
    pub(crate) statement: StatementReader,
    pub(crate) open_bytes: Arc<Semaphore>,
    pub(crate) readers: Arc<Semaphore>,
    directory: RwLock<Arc<Directory>>,
    /// The start and the result of the last request for later configurations.
    last_refresh: Mutex<Option<(Instant, Result<(), delmora_client::Error>)>>,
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
            signing_error: RwLock::default(),
            key_ring: KeyRing::new(member_key.id, keys, config.lost_encryption_keys.clone()),
            id_kinds: RwLock::default(),
            statement: StatementReader::new(client.clone(), member_key.id),
            open_bytes: Arc::new(Semaphore::new(MAX_OPEN_BYTES)),
            readers: Arc::new(Semaphore::new(MAX_READER_COUNT)),
            directory: RwLock::new(Arc::new(Directory::new(client.get_configuration()))),
            last_refresh: Mutex::default(),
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
        let called_at = Instant::now();
        let mut last_refresh = self.last_refresh.lock().await;
        let result = match &*last_refresh {
            Some((started_at, result)) if *started_at >= called_at => result.clone(),
            _ => {
                let (started_at, result) = (
                    Instant::now(),
                    self.client.fetch_configuration().await.map(drop),
                );
                last_refresh.insert((started_at, result)).1.clone()
            }
        };
        result.map(|()| self.get_directory())
    }

    /// Fails if the gateway cannot sign for its member, or read all of its payments.
    pub(crate) fn check_keys(&self) -> Result<(), String> {
        let (directory, member) = (self.get_directory(), self.member);
        let info = directory.configuration.find_member(member);
        if info.is_none_or(|info| !info.has_key(self.secret_key.get_public_key())) {
            return Err(format!(
                "the signing key is not that of member {member} in the latest configuration"
            ));
        }
        self.signing_error.read().clone().map_or(Ok(()), Err)?;
        (self.key_ring.check_keys(&directory)).map_err(|error| error.to_string())
    }

    /// Keeps the directory current, and logs each new problem.
    pub(crate) async fn follow_directory(&self) -> ! {
        let mut last_result = Ok(());
        loop {
            let signing_error = check_signing_key(&self.secret_key).await.err();
            *self.signing_error.write() = signing_error.map(|error| error.to_string());
            let refresh = self
                .refresh_directory()
                .await
                .map_err(|error| error.to_string());
            let result = refresh.and_then(|_| self.check_keys());
            match &result {
                Err(error) if result != last_result => tracing::warn!("not ready: {error}"),
                Ok(()) if result != last_result => tracing::info!("ready"),
                _ => {}
            }
            last_result = result;
            tokio::time::sleep(REFRESH_INTERVAL).await;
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
