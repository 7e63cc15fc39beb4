//! Verified reads of caps and totals, and the settlement agent's records.

use std::time::Duration;

use delmora_types::api::{
    AccountProof, ProvedState, ReceivedState, RecordRequest, SettlementStatus,
};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::governance::GovernanceRecord;
use delmora_types::settlement::{AgentAction, AgentRecord, Cycle};
use delmora_types::size_limits::get_max_state_bytes;
use delmora_types::{MemberId, Slot, SlotProof, ToSigningKey};
use futures_util::future::join_all;
use http::StatusCode;
use tokio::time::{Instant, sleep};

use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::old_receipts::confirm_old_proof;
use crate::pool::Pool;
use crate::signing::sign_record;
use crate::{Client, Error};

/// How long a signed record stays valid. A block that is proposed within this time can execute it,
/// and a halt can delay that block.
const RECORD_VALIDITY_MS: u64 = 60_000;
/// How long a read of a closed cycle waits for a current state, which shows whether it is settled by now.
const CURRENT_STATE_TIMEOUT: Duration = Duration::from_secs(3);
/// A crash leaves at most about this many slots without a quorum's votes. After a restart only anchors remain.
const UNCONFIRMED_SLOT_COUNT: u64 = 4;
const NO_AGENT_MESSAGE: &str = "this network has no settlement agent; `delmora configuration propose --settlement-agent` adds one";

/// The result of [`Client::apply_agent_action`].
#[derive(Clone, Debug)]
pub struct AppliedAction {
    /// A state that has the action's effect.
    pub proved: ProvedState,
    /// Whether the call sent a record. Otherwise the effect preceded it.
    pub was_submitted: bool,
}

/// How the state that answers a read of a cycle relates to the present.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StateAge {
    /// It is current.
    Current,
    /// A current state has dropped the cycle, which is therefore settled, whatever this earlier one shows.
    BeforeDrop,
    /// No current slot was proved in time, as in a halt. The cycle is closed, and may have been settled since.
    #[default]
    Unknown,
}

fn is_dropped(cycles: &[Cycle], cycle: Option<u64>) -> bool {
    (cycles.first().zip(cycle)).is_some_and(|(first, cycle)| (1..first.number).contains(&cycle))
}

fn get_cycles(proved: &ProvedState) -> &[Cycle] {
    (proved.state.get_settlement()).map_or(&[], |state| state.get_cycles())
}

fn build_query(min_slot: Option<Slot>, cycle: Option<u64>) -> String {
    let min_slot = min_slot.unwrap_or_default();
    let selection = cycle.map_or(String::new(), |cycle| format!("&cycle={cycle}"));
    format!("min_slot={min_slot}{selection}")
}

/// Returns a state whose proof [`confirm_old_proof`] accepts. The last slots of a halt can lack a quorum's votes, so
/// without `min_slot` it then asks for an earlier state. `request` gets the end of the query.
async fn request_confirmed<T, F: Future<Output = Result<T, RequestError>>>(
    (pool, endpoint): (&Pool, EndpointIndex),
    min_slot: Option<Slot>,
    request: impl Fn(String) -> F,
    get_proof: fn(&T) -> &SlotProof,
) -> Result<T, RequestError> {
    let value = request(String::new()).await?;
    let error = match confirm_old_proof(pool, endpoint, get_proof(&value)).await {
        Err(error @ RequestError::Transport(_)) if min_slot.is_none() => error,
        result => return result.map(|()| value),
    };
    let last_slot = get_proof(&value).header.slot;
    for slot_count in [
        UNCONFIRMED_SLOT_COUNT,
        pool.verifier.get_genesis().get_parameters().window,
    ] {
        let query = format!("&max_slot={}", last_slot.saturating_sub(slot_count));
        if let Ok(value) = request(query).await
            && (confirm_old_proof(pool, endpoint, get_proof(&value)).await).is_ok()
        {
            return Ok(value);
        }
    }
    Err(error)
}

/// Requires that a state of `slot` with `cycles` answers a request: it has the closed `cycle`, or else
/// it is current, and `cycle` is not one that it has dropped. Without `min_slot`, none is current.
fn check_selection(
    (slot, cycles): (Slot, &[Cycle]),
    (min_slot, cycle): (Option<Slot>, Option<u64>),
) -> Result<(), RequestError> {
    let is_closed = |listed: &Cycle| Some(listed.number) == cycle && listed.last_slot.is_some();
    match cycles.iter().any(is_closed)
        || min_slot.is_some_and(|min_slot| slot >= min_slot) && !is_dropped(cycles, cycle)
    {
        true => Ok(()),
        false => Err(RequestError::Invalid(format!(
            "the state of slot {slot} does not answer {}",
            build_query(min_slot, cycle)
        ))),
    }
}

/// Each read is of a slot that is stamped after the call, as in [`Client::wait_for_current_slot`]. With
/// `cycle`, it is of an earlier slot if the state has dropped that cycle, or if the cycle is closed and
/// the chain is halted.
impl Client {
    /// Calls `read` with a current `min_slot`, and with `cycle` only if that state has dropped it, since any
    /// old state answers for a closed cycle. Its totals are final, so it also does that while no slot is current.
    async fn read_selection<T, F: Future<Output = Result<T, Error>>>(
        &self,
        cycle: Option<u64>,
        read: impl Fn(Option<Slot>, Option<u64>) -> F,
        get_cycles: fn(&T) -> &[Cycle],
    ) -> Result<(T, StateAge), Error> {
        let read_closed = async {
            sleep(CURRENT_STATE_TIMEOUT.min(self.pool.read_timeout / 2)).await;
            read(None, cycle).await
        };
        let min_slot = tokio::select! {
            result = self.wait_for_current_slot() => result?,
            Ok(value) = read_closed, if cycle.is_some() => return Ok((value, StateAge::Unknown)),
        };
        let current = read(Some(min_slot), None).await?;
        match is_dropped(get_cycles(&current), cycle) {
            true => Ok((read(Some(min_slot), cycle).await?, StateAge::BeforeDrop)),
            false => Ok((current, StateAge::Current)),
        }
    }

    /// Returns the verified caps and totals of `member`. It needs the role of that member, or auditor.
    pub async fn fetch_account(
        &self,
        member: MemberId,
        cycle: Option<u64>,
    ) -> Result<AccountProof, Error> {
        Ok(self.fetch_account_with_age(member, cycle).await?.0)
    }

    /// Like [`Self::fetch_account`], for a caller that reports whether `cycle` is settled.
    pub async fn fetch_account_with_age(
        &self,
        member: MemberId,
        cycle: Option<u64>,
    ) -> Result<(AccountProof, StateAge), Error> {
        let read = |min_slot, cycle| self.read_account(member, min_slot, cycle);
        (self.read_selection(cycle, read, |proof| &proof.account.cycles)).await
    }

    async fn read_account(
        &self,
        member: MemberId,
        min_slot: Option<Slot>,
        cycle: Option<u64>,
    ) -> Result<AccountProof, Error> {
        let pool = &self.history_pool;
        let path = &format!(
            "/v1/members/{member}/account?{}",
            build_query(min_slot, cycle)
        );
        let request_selection = &async |endpoint: EndpointIndex, query_end: String| {
            let path = &format!("{path}{query_end}");
            let mut proof: AccountProof = pool.connections[endpoint].get_proof_json(path).await?;
            if proof.account.member != member {
                return Err(RequestError::from_invalid(
                    "the account is another member's",
                ));
            }
            let verify = || pool.verifier.accept_slot_proof(&mut proof.slot_proof);
            pool.verify_response(endpoint, verify).await?;
            proof
                .verify_inclusion()
                .map_err(RequestError::from_invalid)?;
            let slot = proof.slot_proof.header.slot;
            check_selection((slot, &proof.account.cycles), (min_slot, cycle))?;
            Ok(proof)
        };
        let request_account = |endpoint| {
            let request = move |query_end| request_selection(endpoint, query_end);
            request_confirmed(
                (pool, endpoint),
                min_slot,
                request,
                |proof: &AccountProof| &proof.slot_proof,
            )
        };
        // No proof shows that an account is absent, so only every listed validator's 404 ends the read.
        let find_account = async |endpoint| match request_account(endpoint).await {
            Err(RequestError::Http {
                status: StatusCode::NOT_FOUND,
                detail,
            }) => Ok(Err(pool.describe_failure(endpoint, detail.escape_debug()))),
            result => result.map(Ok),
        };
        if let (_, Ok(proof)) = pool
            .read_with_failover(REQUEST_TIMEOUT, find_account)
            .await?
        {
            return Ok(proof);
        }
        let answers = pool.read_from_all(find_account).await?.into_iter();
        let answer = answers.reduce(Result::or).expect("a read has an answer");
        answer.map_err(|reason| Error::NoAccount { reason })
    }

    /// Returns the verified state, with every member's caps and totals. It needs the role auditor.
    ///
    /// # Errors
    /// [`Error::NoAccount`] if the network has no settlement agent.
    pub async fn fetch_settlement_state(&self, cycle: Option<u64>) -> Result<ProvedState, Error> {
        Ok(self.fetch_settlement_state_with_age(cycle).await?.0)
    }

    /// Like [`Self::fetch_settlement_state`], for a caller that reports whether `cycle` is settled.
    pub async fn fetch_settlement_state_with_age(
        &self,
        cycle: Option<u64>,
    ) -> Result<(ProvedState, StateAge), Error> {
        let read = |min_slot, cycle| self.read_state(min_slot, cycle);
        self.read_selection(cycle, read, get_cycles).await
    }

    async fn read_state(
        &self,
        min_slot: Option<Slot>,
        cycle: Option<u64>,
    ) -> Result<ProvedState, Error> {
        let pool = &self.history_pool;
        let path = &format!("/v1/settlement/state?{}", build_query(min_slot, cycle));
        let request_selection = &async |endpoint: EndpointIndex, query_end: String| {
            let path = &format!("{path}{query_end}");
            let body = loop {
                let history = pool.verifier.get_history();
                let (known, limits) = (history.get_latest(), history.get_message_limits());
                let max_bytes = get_max_state_bytes(limits, known.get_members().len());
                // A later configuration can have more members.
                match pool.connections[endpoint]
                    .get_with_limit(path, max_bytes)
                    .await
                {
                    Err(error)
                        if pool
                            .explain_failure(endpoint, &error, known.get_number())
                            .await => {}
                    result => break result?,
                }
            };
            let mut received =
                ReceivedState::decode_body(&body).map_err(RequestError::from_invalid)?;
            let verify = || pool.verifier.accept_slot_proof(&mut received.slot_proof);
            pool.verify_response(endpoint, verify).await?;
            let proved = (received.restore_state(pool.verifier.get_genesis()))
                .map_err(RequestError::from_invalid)?;
            let cycles = get_cycles(&proved);
            check_selection((proved.slot_proof.header.slot, cycles), (min_slot, cycle))?;
            Ok(proved)
        };
        let request_state = |endpoint| {
            let request = move |query_end| request_selection(endpoint, query_end);
            request_confirmed(
                (pool, endpoint),
                min_slot,
                request,
                |proved: &ProvedState| &proved.slot_proof,
            )
        };
        let (_, proved) = pool
            .read_with_failover(REQUEST_TIMEOUT, request_state)
            .await?;
        match proved.state.get_settlement() {
            Some(_) => Ok(proved),
            None => Err(Error::NoAccount {
                reason: NO_AGENT_MESSAGE.into(),
            }),
        }
    }

    /// Returns one validator's unproved terms and cycles, or `None` if it states that the network has no
    /// settlement agent, or that the certificate lacks the role auditor or operator.
    pub async fn fetch_settlement_status(&self) -> Result<Option<SettlementStatus>, Error> {
        let request_status = async |endpoint: EndpointIndex| match self.pool.connections[endpoint]
            .get_json("/v1/settlement")
            .await
        {
            Err(RequestError::Http {
                status: StatusCode::NOT_FOUND | StatusCode::FORBIDDEN,
                ..
            }) => Ok(None),
            result => result.map(Some),
        };
        Ok((self
            .pool
            .read_with_failover(REQUEST_TIMEOUT, request_status)
            .await?)
            .1)
    }

    /// Signs `action` with the settlement agent's `secret_key`, and sends it until a verified state has
    /// its effect. Repeating it is safe. With `number`, it signs only that record number. It needs the role auditor.
    ///
    /// Caps are sent even if they are in force: an unconfirmed record with the same number could
    /// otherwise replace them afterwards. No record undoes another action.
    ///
    /// # Errors
    /// [`Error::RecordRefused`] if the chain would skip the record.
    pub async fn apply_agent_action(
        &self,
        action: &AgentAction,
        number: Option<u64>,
        secret_key: &dyn ToSigningKey,
    ) -> Result<AppliedAction, Error> {
        let (started_at, mut sent_record) = (Instant::now(), None::<AgentRecord>);
        let (mut proved, mut min_record_count) = (self.fetch_settlement_state(None).await?, number);
        loop {
            let (state, now_ms) = (&proved.state, get_unix_time_ms());
            let settlement = state.get_settlement().expect("the read requires it");
            let record_count = settlement.get_record_count();
            let is_final = record_count >= *min_record_count.get_or_insert(record_count + 1)
                || !matches!(action, AgentAction::SetCaps { .. });
            if is_final && settlement.has_effect_of(action) {
                return Ok(AppliedAction {
                    proved,
                    was_submitted: sent_record.is_some(),
                });
            }
            self.pool.check_retry(started_at)?;
            let number = number.unwrap_or(record_count + 1);
            // Equal bytes take block space once, through however many validators.
            let is_current = |record: &AgentRecord| {
                record.number == number && record.expires_at_ms > now_ms + RECORD_VALIDITY_MS / 2
            };
            let record = sent_record
                .take()
                .filter(is_current)
                .unwrap_or_else(|| AgentRecord {
                    number,
                    expires_at_ms: now_ms.max(state.get_next_start_ms()) + RECORD_VALIDITY_MS,
                    action: action.clone(),
                });
            let network_id = self.get_genesis().get_network_id();
            let message = record.build_message(&network_id);
            let signed = GovernanceRecord::Settlement {
                signature: sign_record(&secret_key.to_signing_key(), message).await?,
                record: record.clone(),
            };
            (state.check_record(&signed))
                .map_err(|error| Error::RecordRefused(error.to_string()))?;
            let (byte_count, limit) = (
                signed.to_batch().get_byte_size(),
                RecordRequest::MAX_BATCH_BYTES,
            );
            if byte_count > limit {
                return Err(Error::RecordRefused(format!(
                    "the record has {byte_count} bytes, and the limit is {limit}; set fewer caps at once"
                )));
            }
            sent_record = Some(record);
            let interval_ms = state.get_configuration().get_parameters().slot_interval_ms;
            let fetch_later = async {
                sleep(Duration::from_millis(interval_ms)).await;
                self.fetch_settlement_state(None).await
            };
            proved = tokio::select! {
                never = self.post_agent_record(signed) => match never {},
                result = fetch_later => result?,
            };
        }
    }

    /// Sends `record` to every listed validator. No answer proves anything, so it never returns.
    async fn post_agent_record(&self, record: GovernanceRecord) -> std::convert::Infallible {
        let request = &RecordRequest::from_record(record);
        let post = async |endpoint: EndpointIndex| {
            if let Err(error) = self
                .post_value(endpoint, "/v1/configuration/records", request)
                .await
                .and_then(|admission| admission.map_err(RequestError::Transport))
            {
                self.pool.record_failure(endpoint, &error);
            }
        };
        join_all(Vec::from_iter((0..self.pool.connections.len()).map(post))).await;
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// KB716. The source is slow with a current state, and answers any read of a cycle with an old one.
    #[cfg(feature = "mock")]
    #[tokio::test]
    async fn an_old_state_never_replaces_a_current_one() {
        let mock = crate::mock::MockNetwork::start(4).await;
        let verifier = crate::ProofVerifier::new(mock.keys.genesis.clone());
        let config = crate::ClientConfig::new(mock.endpoints.clone());
        let client = Client::new(config, verifier.into()).unwrap();
        let read = async |_, cycle: Option<u64>| {
            if cycle.is_none() {
                sleep(CURRENT_STATE_TIMEOUT * 5 / 4).await;
            }
            Ok([Cycle {
                number: 1,
                first_slot: Slot(1),
                last_slot: Some(Slot(2)),
                is_settled: cycle.is_none(),
            }])
        };
        let read_cycle = async || {
            let ([cycle], age) =
                (client.read_selection(Some(1), read, |cycles| cycles).await).unwrap();
            (cycle.is_settled, age)
        };
        // A busy machine can delay the proof of a current slot, which the age then states.
        let mut result = (false, StateAge::Unknown);
        for _ in 0..5 {
            if result.1 == StateAge::Unknown {
                result = read_cycle().await;
            }
        }
        assert_eq!(result, (true, StateAge::Current));
        mock.set_halted(true);
        assert_eq!(read_cycle().await, (false, StateAge::Unknown));
    }

    #[test]
    fn an_old_state_answers_only_for_a_cycle_that_is_closed_in_it() {
        let cycles = [(4, Some(Slot(8))), (5, None)].map(|(number, last_slot)| Cycle {
            number,
            first_slot: Slot(number),
            last_slot,
            is_settled: false,
        });
        for (slot, cycle, is_answer) in [
            (9, Some(4), true),
            (9, Some(5), false),
            (9, Some(6), false),
            (9, None, false),
            (10, Some(3), false),
            (10, Some(5), true),
            (10, None, true),
        ] {
            let result = check_selection((Slot(slot), &cycles), (Some(Slot(10)), cycle));
            assert_eq!(result.is_ok(), is_answer, "slot {slot}, cycle {cycle:?}");
        }
    }
}
