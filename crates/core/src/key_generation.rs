//! A participant's side of the key generation (G4).

use delmora_types::Slot;
use delmora_types::governance::{GovernanceRecord, ValidatorAction};

use crate::context::Context;
use crate::job::Task;
use crate::message::Status;
use crate::outbox::Outbox;
use crate::{Message, Mutation};

/// Actions that are still due after this many slots are sent again, through another origin.
const RESEND_SLOTS: u64 = 6;

#[derive(Default)]
pub(crate) struct KeyGeneration {
    is_computing: bool,
    next_attempt: Slot,
    attempt_count: usize,
}

/// Returns whether a quorum of the next set and its fault margin respond and can sign now. A review or
/// a reveal can schedule that set together with reviews of any age, so neither is sent, kept or proposed otherwise.
pub(crate) fn is_next_quorum_active(context: &Context) -> bool {
    let Some(change) = context.chain.state.get_governance().get_validator_change() else {
        return false;
    };
    let (participants, peers) = (change.get_participants(), &context.peers);
    let inactive = participants
        .iter()
        .filter(|participant| match participant.index {
            index if index == context.own_index => !context.can_sign(),
            index => {
                !peers.is_responsive(index)
                    || !peers.get_status(index).is_some_and(Status::is_active)
            }
        });
    inactive.count() <= change.get_max_absent_count()
        || context.config.is_mutated(Mutation::DealBelowFloor)
}

fn has_dealt(context: &Context) -> bool {
    let change = context.chain.state.get_governance().get_validator_change();
    change.is_some_and(|change| {
        change
            .iter_dealers()
            .any(|dealer| dealer == context.own_index)
    })
}

fn is_dealing(record: &GovernanceRecord) -> bool {
    matches!(
        record,
        GovernanceRecord::Validator {
            action: ValidatorAction::Deal { .. },
            ..
        }
    )
}

impl KeyGeneration {
    /// Call it only while this validator has caught up and can sign, which its actions assert.
    pub fn start_due_job(&mut self, context: &Context, outbox: &mut Outbox) {
        if !self.is_computing
            && context.chain.get_finalized() >= self.next_attempt
            && context.is_participant(context.own_index)
            && (!has_dealt(context) || is_next_quorum_active(context))
        {
            self.is_computing = true;
            context.start_job(
                outbox,
                Task::ListActions {
                    state: context.chain.state.clone(),
                    validator: context.own_index,
                    secret_key: context.secret_key.clone(),
                },
            );
        }
    }

    /// A joining validator cannot sign an envelope yet, so a current one is its origin.
    pub fn send_records(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        mut records: Vec<GovernanceRecord>,
    ) {
        if !is_next_quorum_active(context) {
            records.retain(is_dealing);
        }
        self.is_computing = false;
        self.next_attempt =
            context.chain.get_finalized() + if records.is_empty() { 1 } else { RESEND_SLOTS };
        let origins: Vec<_> = context
            .committee
            .iter_validators()
            .filter(|peer| context.peers.is_responsive(*peer))
            .collect();
        if !records.is_empty()
            && let Some(index) =
                (context.own_index.to_usize() + self.attempt_count).checked_rem(origins.len())
        {
            self.attempt_count += 1;
            outbox.send_message(vec![origins[index]], Message::Records(records));
        }
    }
}
