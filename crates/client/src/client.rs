//! The public handle.

use std::sync::Arc;

use delmora_types::api::{SlotTrace, StatementRange, Status};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{
    CertifiedBlock, Configuration, Genesis, Hash, Header, MemberId, Slot, SlotProof, ToSigningKey,
    Transfer, TransferBody, ValidatorIndex,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

use crate::attempts::HEDGE_DELAY;
use crate::connection::{Connection, apply_timeout};
use crate::error::RequestError;
use crate::failover::timing::{REQUEST_TIMEOUT, RETRY_BACKOFF, get_read_timeout};
use crate::identity::{Caller, Identity, Selection, Submissions};
use crate::payment::{Payment, Query};
use crate::pool::Pool;
use crate::signing::{check_date, check_transfer, compute_expiry_ms, encode_unsigned};
use crate::submitter::Attempt;
use crate::{
    BlockFollower, ClientConfig, Error, Finality, Lookup, LookupKey, PaymentResult, ProofVerifier,
    Resolution, StatementFollower, slots, tip,
};

/// Counters since the client was created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statistics {
    /// Moves to another validator after a failure. Returns home are not counted.
    pub failover_count: u64,
    /// Transfers sent again because their validator was replaced or reconnected.
    pub resubmitted_transfer_count: u64,
    /// `overloaded` answers.
    pub overloaded_transfer_count: u64,
    /// Status and proof requests that served failure detection.
    pub probe_count: u64,
    /// The validator that receives submissions now.
    pub active_validator: ValidatorIndex,
}

/// A connection to the network. Clones share connections and limits.
///
/// Its background tasks end when the last clone is dropped and every transfer is resolved.
#[derive(Clone)]
pub struct Client {
    pub(crate) pool: Arc<Pool>,
    /// For large reads. It is `pool` unless both validators and observers are listed.
    pub(crate) history_pool: Arc<Pool>,
    pub(crate) submissions: Arc<Submissions>,
    pending_bytes: Arc<Semaphore>,
    max_pending_bytes: usize,
    pub(crate) has_ledger_ids: bool,
}

impl Client {
    /// Starts a client, which connects to its home validator in the background.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn new(config: ClientConfig, verifier: Arc<ProofVerifier>) -> Result<Self, Error> {
        let pool = Arc::new(Pool::new(&config, verifier.clone())?);
        let history_pool = match config.observers.is_empty() || config.endpoints.is_empty() {
            true => pool.clone(),
            false => Arc::new(Pool::with_observers(&config, verifier)?),
        };
        let identity = Arc::new(Identity::new(pool.clone(), &config));
        let max_pending_bytes = config.max_pending_bytes.min(Semaphore::MAX_PERMITS);
        Ok(Self {
            pool,
            history_pool,
            submissions: Submissions::start_task(identity, config.submit_timeout),
            pending_bytes: Arc::new(Semaphore::new(max_pending_bytes)),
            max_pending_bytes,
            has_ledger_ids: config.has_ledger_ids,
        })
    }

    pub(crate) fn get_identity(&self) -> &Arc<Identity> {
        &self.submissions.identity
    }

    /// Returns the genesis that every answer is verified against.
    pub fn get_genesis(&self) -> &Genesis {
        self.pool.verifier.get_genesis()
    }

    /// Returns the latest configuration that is proved so far. Responses advance it.
    pub fn get_configuration(&self) -> Configuration {
        self.pool.verifier.get_configuration()
    }

    /// Asks several validators for later configurations, and returns the latest that any proves.
    pub async fn fetch_configuration(&self) -> Result<Configuration, Error> {
        self.pool.fetch_configuration().await
    }

    /// Returns the latest known configuration, after asking for later ones if its protocol version is below 3.
    ///
    /// # Errors
    /// [`Error::Unsupported`] if it stays below 3. The client signs nothing for such a network.
    pub async fn fetch_supported_configuration(&self) -> Result<Configuration, Error> {
        self.pool.fetch_supported_configuration().await
    }

    /// Like [`crate::compute_expiry_ms`], with the network's window.
    pub async fn compute_expiry_ms(&self, date_ms: u64) -> Result<u64, Error> {
        check_date(date_ms)?;
        compute_expiry_ms(
            date_ms,
            self.fetch_supported_configuration().await?.get_parameters(),
        )
    }

    /// Waits, for at most `read_timeout`, until the active validator is ready, and returns it.
    pub async fn wait_until_connected(&self) -> Result<ValidatorIndex, Error> {
        let (started_at, mut failure_count) = (Instant::now(), 0);
        let mut timeout_counts = vec![0; self.pool.connections.len()];
        loop {
            let active = self.get_identity().attempts.signed_queue.get_statistics().0;
            let connection = &self.pool.connections[active];
            let remaining_time = self.pool.read_timeout.saturating_sub(started_at.elapsed());
            let timeout = get_read_timeout(REQUEST_TIMEOUT, timeout_counts[active])
                .min(remaining_time.max(REQUEST_TIMEOUT));
            match connection.probe_slot(timeout).await {
                Ok(_) => return Ok(connection.validator),
                Err(error) => {
                    timeout_counts[active] += u32::from(matches!(error, RequestError::Timeout(_)));
                    self.pool.record_failure(active, &error);
                }
            }
            self.pool.check_retry(started_at)?;
            tokio::time::sleep(RETRY_BACKOFF.get_delay(failure_count)).await;
            failure_count += 1;
        }
    }

    /// Queues `transfer` at once and returns a future of its outcome. Dropping the future cancels nothing.
    ///
    /// Concurrent submissions share requests. Submitting an id again is always safe, under any deadline.
    /// Without a key the client cannot migrate the debtor, so a permanent id may get [`Error::Unmigrated`].
    pub fn submit_transfer(
        &self,
        transfer: Transfer,
    ) -> impl Future<Output = Result<Resolution, Error>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        self.submit_with_callback(transfer, move |result| drop(sender.send(result)));
        async move { receiver.await.unwrap_or(Err(Error::Closed)) }
    }

    /// Like [`Self::submit_transfer`], without a future. `callback` runs on the client's task and must not block or panic.
    pub fn submit_with_callback(
        &self,
        transfer: Transfer,
        callback: impl FnOnce(Result<Resolution, Error>) + Send + 'static,
    ) {
        self.queue_attempt(Attempt::new(transfer, None), |_, result| callback(result));
    }

    /// Like [`Self::submit_transfer`], but signs `body` when it is first sent, in one bundle with the
    /// debtor's other bodies in that request. It must have an expiry or a UUIDv7 id. If the ledger
    /// answers `unmigrated`, the client migrates the debtor first, which `submit_timeout` does not limit.
    pub fn submit_body(
        &self,
        body: &TransferBody,
        secret_key: &dyn ToSigningKey,
    ) -> impl Future<Output = Result<Resolution, Error>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        self.submit_body_with_callback(body, secret_key, move |result| drop(sender.send(result)));
        async move { receiver.await.unwrap_or(Err(Error::Closed)) }
    }

    /// Like [`Self::submit_body`], with the callback of [`Self::submit_with_callback`].
    pub fn submit_body_with_callback(
        &self,
        body: &TransferBody,
        secret_key: &dyn ToSigningKey,
        callback: impl FnOnce(Result<Resolution, Error>) + Send + 'static,
    ) {
        self.queue_body(body, secret_key, false, |_, result| callback(result));
    }

    /// Like [`Self::submit_body`], and also returns the signed transfer that was sent, whatever the
    /// outcome. It is `None` if the body was never signed, or with [`Error::Closed`].
    ///
    /// If an earlier submission of the body took effect, the receipt has that one's signature.
    pub fn sign_and_submit_body(
        &self,
        body: &TransferBody,
        secret_key: &dyn ToSigningKey,
    ) -> impl Future<Output = (Option<Transfer>, Result<Resolution, Error>)> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        let callback = move |transfer, result| drop(sender.send((transfer, result)));
        self.queue_body(body, secret_key, true, callback);
        async move { receiver.await.unwrap_or((None, Err(Error::Closed))) }
    }

    fn queue_body(
        &self,
        body: &TransferBody,
        secret_key: &dyn ToSigningKey,
        needs_signature: bool,
        callback: impl FnOnce(Option<Transfer>, Result<Resolution, Error>) + Send + 'static,
    ) {
        match encode_unsigned(body) {
            Ok(unsigned) => {
                let attempt = Attempt::new(unsigned, Some(secret_key.to_signing_key()));
                self.queue_attempt(
                    Attempt {
                        needs_signature,
                        ..attempt
                    },
                    callback,
                )
            }
            Err(error) => callback(None, Err(error)),
        }
    }

    /// `callback` also gets the transfer, unless that was never signed.
    fn queue_attempt(
        &self,
        attempt: Attempt,
        callback: impl FnOnce(Option<Transfer>, Result<Resolution, Error>) + Send + 'static,
    ) {
        let permit = match (self.pool.verifier)
            .with_configuration(|configuration| check_transfer(&attempt.transfer, configuration))
            .and_then(|()| self.try_acquire_bytes(&attempt.transfer))
        {
            Ok(permit) => permit,
            Err(error) => return callback(None, Err(error)),
        };
        let report_result = |attempt: Attempt, result: PaymentResult| {
            let resolution = result.into_resolution(&attempt.transfer);
            callback(attempt.is_signed.then_some(attempt.transfer), resolution);
        };
        let caller = Caller {
            query: None,
            callback: report_result,
            permit,
        };
        self.submissions.submit_attempt(attempt, caller);
    }

    /// Returns the share of `max_pending_bytes` for `transfer`.
    pub(crate) fn try_acquire_bytes(
        &self,
        transfer: &Transfer,
    ) -> Result<OwnedSemaphorePermit, Error> {
        let byte_size = transfer.as_ref().get_charged_size() as u32;
        (self.pending_bytes.clone().try_acquire_many_owned(byte_size)).map_err(|_| {
            Error::QueueFull {
                max_pending_bytes: self.max_pending_bytes,
            }
        })
    }

    /// Like [`Self::try_acquire_bytes`], but waits. A transfer that exceeds the limit gets all of it.
    pub(crate) async fn acquire_bytes(
        &self,
        transfer: &Transfer,
    ) -> Result<OwnedSemaphorePermit, Error> {
        let byte_size = transfer
            .as_ref()
            .get_charged_size()
            .min(self.max_pending_bytes) as u32;
        (self
            .pending_bytes
            .clone()
            .acquire_many_owned(byte_size)
            .await)
            .map_err(|_| Error::Closed)
    }

    /// Looks up one transfer. See [`Self::look_up_transfers`].
    pub async fn look_up_transfer(&self, key: impl Into<LookupKey>) -> Result<Lookup, Error> {
        Ok(self.look_up_transfers(&[key.into()]).await?.remove(0))
    }

    /// Looks up transfers, in order, without submitting anything. Keys for which the first validator
    /// has no proof are also looked up at f others, and at all others once their deadline has passed.
    /// It waits up to `read_timeout` for slow validators, unless one that has answered states that it is current.
    /// A dated id whose range has ended gets the result of its renewal, if there is one.
    pub async fn look_up_transfers(
        &self,
        keys: &[impl Into<LookupKey> + Copy + Sync],
    ) -> Result<Vec<Lookup>, Error> {
        let mut lookups = vec![Lookup::Unknown; keys.len()];
        self.visit_lookups(keys, |index, lookup| {
            lookups[index] = lookup;
            Ok::<_, Error>(())
        })
        .await?;
        Ok(lookups)
    }

    /// Like [`Self::look_up_transfers`], but holds no receipts in memory: it calls `visit` once for
    /// each index of `keys`, in any order, and stops at its first error.
    pub async fn visit_lookups<E: From<Error>>(
        &self,
        keys: &[impl Into<LookupKey> + Copy + Sync],
        mut visit: impl FnMut(usize, Lookup) -> Result<(), E>,
    ) -> Result<(), E> {
        let payments = Vec::from_iter(keys.iter().map(|key| Payment::from((*key).into())));
        self.look_up_payments(payments, |index, result| visit(index, result.into()))
            .await
    }

    /// Calls `visit` with the index, content and verified proof of most finalized keys, in any order.
    /// Returns the other indices, ascending; they may still be finalized.
    ///
    /// Before submitting many transfers again, this is far cheaper than signing and sending them.
    pub async fn find_finalized_transfers<E: From<Error>>(
        &self,
        keys: &[impl Into<LookupKey> + Copy + Sync],
        mut visit: impl FnMut(usize, Transfer, Finality) -> Result<(), E>,
    ) -> Result<Vec<usize>, E> {
        let queries = Vec::from_iter(keys.iter().map(|key| Query::from((*key).into())));
        let mut is_found = vec![false; keys.len()];
        let visit_result = |index: usize, result: PaymentResult| {
            let Lookup::Finalized { transfer, finality } = result.into() else {
                return Ok(());
            };
            is_found[index] = true;
            visit(index, transfer, *finality)
        };
        (self
            .get_identity()
            .look_up_queries(&queries, Selection::Used, visit_result))
        .await?;
        Ok((0..keys.len()).filter(|&index| !is_found[index]).collect())
    }

    /// Returns the highest slot that a listed validator proves to be decided. It waits for each
    /// validator's answer or timeout, unless one proves a block that is stamped after the call.
    pub async fn get_finalized_slot(&self) -> Result<Slot, Error> {
        Ok(self.fetch_tip().await?.0)
    }

    /// Like [`Self::get_finalized_slot`], with the block's timestamp, or 0 if its proof has no header.
    pub async fn fetch_tip(&self) -> Result<(Slot, u64), Error> {
        let tip = tip::find_tip(&self.pool, get_unix_time_ms(), None).await?;
        Ok((tip.slot, tip.timestamp_ms))
    }

    /// Waits, for at most `read_timeout`, for a decided slot whose block is stamped after the call, and for a
    /// validator that states that it is current. No later slot was final before the call, whereas the validators of [`Self::get_finalized_slot`] may all lag.
    pub async fn wait_for_current_slot(&self) -> Result<Slot, Error> {
        tip::wait_for_current_slot(&self.pool).await
    }

    /// Returns the certified block of a finalized slot. For outcomes, use [`Self::follow_blocks`].
    pub async fn get_certified_block(&self, slot: Slot) -> Result<CertifiedBlock, Error> {
        Ok(self
            .pool
            .read_with_failover(REQUEST_TIMEOUT, |endpoint| {
                slots::request_block(&self.pool, endpoint, slot)
            })
            .await?
            .1)
    }

    /// Returns the certified header of a finalized slot, with any role. The first `window` slots yield `None`.
    pub async fn get_certified_header(&self, slot: Slot) -> Result<Option<Header>, Error> {
        let anchored_slot = slot.saturating_sub(self.get_genesis().get_parameters().window);
        if anchored_slot == Slot(0) {
            return Ok(None);
        }
        Ok(Some(self.read_anchor(anchored_slot).await?.0))
    }

    async fn read_anchor(&self, slot: Slot) -> Result<(Header, delmora_types::ChainProof), Error> {
        let read = |endpoint, _| slots::request_anchor(&self.pool, endpoint, slot);
        let reading = (self.pool).read_with_hedging(REQUEST_TIMEOUT, HEDGE_DELAY, read);
        Ok(reading.await?.1)
    }

    /// Returns the chain hash of `slot` from the certified header one window later, with any role.
    pub async fn fetch_chain_hash(&self, slot: Slot) -> Result<Hash, Error> {
        Ok(self.read_anchor(slot).await?.0.anchor)
    }

    /// Returns the proved Merkle root of the outcomes of `slot`, with any role.
    pub async fn fetch_outcomes_root(&self, slot: Slot) -> Result<Hash, Error> {
        Ok(*self.fetch_slot_proof(slot).await?.get_outcomes_root())
    }

    /// Returns the verified proof of `slot`, with any role.
    pub async fn fetch_slot_proof(&self, slot: Slot) -> Result<Arc<SlotProof>, Error> {
        let read = |endpoint, _| slots::request_slot_proof(&self.pool, endpoint, slot);
        let reading = (self.pool).read_with_hedging(REQUEST_TIMEOUT, HEDGE_DELAY, read);
        Ok(reading.await?.1)
    }

    /// Returns the certified header that anchors `slot`, which exists one window later. Unlike `f + 1`
    /// signatures, it still verifies after its validator set has ended.
    pub async fn fetch_anchor(&self, slot: Slot) -> Result<delmora_types::ChainProof, Error> {
        Ok(self.read_anchor(slot).await?.1)
    }

    /// Follows the blocks from `first_slot` through `last_slot`, or without end.
    pub fn follow_blocks(&self, first_slot: Slot, last_slot: Option<Slot>) -> BlockFollower {
        BlockFollower::new(self.history_pool.clone(), first_slot, last_slot)
    }

    /// Follows the transfers that `member` sent or received from `first_slot` through `last_slot`, or without end.
    pub fn follow_statement(
        &self,
        member: MemberId,
        first_slot: Slot,
        last_slot: Option<Slot>,
    ) -> StatementFollower {
        let range = StatementRange {
            member,
            from: first_slot.max(Slot(1)),
            to: last_slot,
        };
        StatementFollower::new(self.history_pool.clone(), range)
    }

    /// Returns what one validator states about itself, unverified and without failover.
    pub async fn get_status(&self, validator: ValidatorIndex) -> Result<Status, Error> {
        self.ask_validator(validator, Connection::get_status).await
    }

    /// Like [`Self::get_status`], with `peers` and `health`.
    pub async fn get_full_status(&self, validator: ValidatorIndex) -> Result<Status, Error> {
        let request = async |connection: &Connection| connection.get_json("/v1/status").await;
        self.ask_validator(validator, request).await
    }

    /// Returns why `/readyz` of one validator fails, or `None` if it is ready.
    pub async fn get_unready_reason(
        &self,
        validator: ValidatorIndex,
    ) -> Result<Option<String>, Error> {
        let request = async |connection: &Connection| match connection.get_binary("/readyz").await {
            Err(RequestError::Http { status, detail }) if status.as_u16() == 503 => {
                Ok(Some(detail))
            }
            result => result.map(|_| None),
        };
        self.ask_validator(validator, request).await
    }

    /// Returns what one validator observed of `slot`, unverified. It needs the role auditor or operator.
    pub async fn get_slot_trace(
        &self,
        validator: ValidatorIndex,
        slot: Slot,
    ) -> Result<SlotTrace, Error> {
        let path = format!("/v1/slots/{slot}/trace");
        let request = async |connection: &Connection| connection.get_json(&path).await;
        self.ask_validator(validator, request).await
    }

    async fn ask_validator<T>(
        &self,
        validator: ValidatorIndex,
        request: impl AsyncFnOnce(&Connection) -> Result<T, RequestError>,
    ) -> Result<T, Error> {
        let connection = (self.pool.connections.iter())
            .find(|connection| connection.validator == validator)
            .ok_or_else(|| Error::Config(format!("validator {validator} is not in endpoints")))?;
        let timeout = self.pool.scale_timeout(REQUEST_TIMEOUT);
        (apply_timeout(timeout, request(connection)).await).map_err(|error| Error::Unavailable {
            last_failure: error.to_string(),
        })
    }

    /// Returns the client's counters.
    pub fn get_statistics(&self) -> Statistics {
        let (active, counters) = self.get_identity().attempts.signed_queue.get_statistics();
        Statistics {
            failover_count: counters.failover_count,
            resubmitted_transfer_count: counters.resubmitted_transfer_count,
            overloaded_transfer_count: counters.overloaded_transfer_count,
            probe_count: counters.probe_count,
            active_validator: self.pool.connections[active].validator,
        }
    }
}
