//! Follows the configuration through the proofs of whichever validator has answered (G6).

use std::time::Duration;

use delmora_types::api::{ConfigurationProofPage, TransferResult};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Configuration, Slot};
use futures_util::future::join_all;
use tokio::time::{Instant, timeout};

use crate::Error;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::pool::Pool;

/// Nothing is signed for a network of a lower version.
pub(crate) const MIN_PROTOCOL_VERSION: u32 = 3;
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(60);

/// Returns whether one of `results` has a proof whose signers may have retired over [`SYNCHRONIZATION_INTERVAL`]
/// ago. A quorum certifies a receipt's timestamp, whereas an absence has none.
pub(crate) fn may_be_from_ended_set(results: &[TransferResult]) -> bool {
    let start_ms = get_unix_time_ms().saturating_sub(SYNCHRONIZATION_INTERVAL.as_millis() as u64);
    results.iter().any(|result| {
        result.absence.is_some()
            || (result.receipt.iter()).any(|receipt| receipt.header.timestamp_ms < start_ms)
    })
}

impl Pool {
    /// Returns one page, or all pages through the trusted configuration.
    async fn fetch_proofs(
        &self,
        endpoint: EndpointIndex,
        after: u64,
    ) -> Result<ConfigurationProofPage, RequestError> {
        let trusted_number = self.verifier.get_history().get_trusted().number;
        let mut proofs = Vec::new();
        loop {
            let path = format!(
                "/v1/configuration/proofs?after={}",
                after + proofs.len() as u64
            );
            let page: ConfigurationProofPage = self.connections[endpoint].get_json(&path).await?;
            let has_more = page.has_more && !page.proofs.is_empty();
            proofs.extend(page.proofs);
            if !has_more || after + proofs.len() as u64 >= trusted_number {
                return Ok(ConfigurationProofPage { proofs, has_more });
            }
        }
    }

    /// A failure is only logged: a full disk must not hide the outcome of a payment.
    fn store_proofs(&self) {
        if let Err(error) = self.verifier.store_proofs() {
            tracing::warn!("cannot store the configuration: {error}");
        }
    }

    /// Verifies and stores the proofs that `endpoint` has beyond the latest known configuration.
    pub async fn update_configuration(&self, endpoint: EndpointIndex) -> Result<(), RequestError> {
        loop {
            let known_number = self.verifier.get_configuration().get_number();
            let page = self.fetch_proofs(endpoint, known_number).await?;
            self.verifier
                .add_proofs(&page.proofs)
                .map_err(RequestError::from_invalid)?;
            if self.verifier.get_configuration().get_number() == known_number {
                return Ok(());
            }
            self.store_proofs();
            if !page.has_more {
                return Ok(());
            }
        }
    }

    /// Runs `verify` on a response of `endpoint`. If it fails, the signers may be of a configuration
    /// that is not known yet, so it runs again after that validator's proofs are added.
    pub async fn verify_response<T>(
        &self,
        endpoint: EndpointIndex,
        mut verify: impl FnMut() -> delmora_types::Result<T>,
    ) -> Result<T, RequestError> {
        match verify() {
            Ok(value) if !self.verifier.is_outdated() => Ok(value),
            result => {
                self.update_configuration(endpoint).await?;
                result
                    .or_else(|_| verify())
                    .map_err(RequestError::from_invalid)
            }
        }
    }

    /// For streams, which call it between frames.
    pub async fn update_if_outdated(&self, endpoint: EndpointIndex) -> Result<(), RequestError> {
        if !self.verifier.is_outdated() {
            return Ok(());
        }
        apply_timeout(
            self.scale_timeout(REQUEST_TIMEOUT),
            self.update_configuration(endpoint),
        )
        .await
    }

    /// Fails if a stream has verified `slot` with the validators of an earlier configuration. Its endpoint has
    /// that slot, so it must supply the proof in [`Self::explain_failure`].
    pub fn check_known_signers(&self, slot: Slot) -> Result<(), RequestError> {
        match self.verifier.lacks_configuration(slot) {
            true => Err(RequestError::Invalid(format!(
                "the configuration of slot {slot} has no proof, although a proved slot commits to it"
            ))),
            false => Ok(()),
        }
    }

    /// Returns whether `endpoint` proves a configuration after `known_number` that may explain the
    /// `error` of its stream, which is then opened again without a failover.
    pub async fn explain_failure(
        &self,
        endpoint: EndpointIndex,
        error: &RequestError,
        known_number: u64,
    ) -> bool {
        matches!(error, RequestError::Invalid(_))
            && apply_timeout(
                self.scale_timeout(REQUEST_TIMEOUT),
                self.update_configuration(endpoint),
            )
            .await
            .is_ok()
            && self.verifier.get_configuration().get_number() > known_number
    }

    /// Asks every endpoint for later configurations, and returns whether any answered. The keys of an
    /// ended set can forge `f + 1` signatures, and one honest endpoint proves that the set has ended.
    async fn update_from_all(&self) -> bool {
        let update = |endpoint| {
            apply_timeout(
                self.scale_timeout(REQUEST_TIMEOUT),
                self.update_configuration(endpoint),
            )
        };
        let results = join_all((0..self.connections.len()).map(update)).await;
        for (endpoint, result) in results.iter().enumerate() {
            if let Err(error) = result {
                self.record_failure(endpoint, error);
            }
            if let Err(RequestError::Timeout(_)) = result {
                self.connections[endpoint].record_silence();
            }
        }
        results.iter().any(Result::is_ok)
    }

    /// Call it before a result that [`may_be_from_ended_set`] is verified. It asks all endpoints at most once in [`SYNCHRONIZATION_INTERVAL`].
    pub async fn synchronize_configuration(&self) {
        let mut synchronized_at = self.verifier.synchronized_at.lock().await;
        if synchronized_at.is_none_or(|time| time.elapsed() >= SYNCHRONIZATION_INTERVAL) {
            self.update_from_all().await;
            *synchronized_at = Some(Instant::now());
        }
    }

    /// Like [`Self::synchronize_configuration`], but only if no call has begun. Each later one would wait for a
    /// frozen validator's timeout.
    pub async fn synchronize_configuration_once(&self) {
        if (self.verifier.synchronized_at.try_lock()).is_ok_and(|time| time.is_none()) {
            self.synchronize_configuration().await;
        }
    }

    /// Implements [`crate::Client::fetch_supported_configuration`].
    pub async fn fetch_supported_configuration(&self) -> Result<Configuration, Error> {
        let mut configuration = self.verifier.get_configuration();
        if configuration.get_protocol_version() < MIN_PROTOCOL_VERSION {
            configuration = self.fetch_configuration().await?;
        }
        match configuration.get_protocol_version() {
            MIN_PROTOCOL_VERSION.. => Ok(configuration),
            version => Err(Error::Unsupported(format!(
                "the listed validators prove only protocol version {version}; switch the network to version {MIN_PROTOCOL_VERSION} with release 0.4.0 first"
            ))),
        }
    }

    /// Implements [`crate::Client::fetch_configuration`].
    pub async fn fetch_configuration(&self) -> Result<Configuration, Error> {
        let started_at = Instant::now();
        if self.update_from_all().await {
            *self.verifier.synchronized_at.lock().await = Some(Instant::now());
        } else {
            let remaining_time = self.read_timeout.saturating_sub(started_at.elapsed());
            let read = self.read_from_several(|endpoint| self.update_configuration(endpoint));
            (timeout(remaining_time, read).await).map_err(|_| Error::Unavailable {
                last_failure: self.describe_last_failure(started_at),
            })??;
        }
        let known_number = self.verifier.get_configuration().get_number();
        if self.verifier.is_outdated() {
            self.fetch_later_configuration(known_number).await?;
        }
        self.store_proofs();
        Ok(self.verifier.get_configuration())
    }

    /// Fetches a configuration after `known_number`, which provably exists. An endpoint without it has failed.
    pub async fn fetch_later_configuration(&self, known_number: u64) -> Result<(), Error> {
        let request_proofs = async |endpoint| {
            self.update_configuration(endpoint).await?;
            match self.verifier.get_configuration().get_number() > known_number {
                true => Ok(()),
                false => Err(RequestError::Transport(format!(
                    "no proof of a configuration after number {known_number}, although a proved slot commits to one"
                ))),
            }
        };
        (self.read_with_failover(REQUEST_TIMEOUT, request_proofs))
            .await
            .map(drop)
    }
}
