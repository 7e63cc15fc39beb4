//! The adversarial scheduler. It reads every message, may reorder even within a link, and delivers
//! everything in the end. It holds `f` coin shares, so one honest share reveals a coin to it.

use std::collections::BTreeMap;

use delmora_core::Message;
use delmora_core::message::{Statement, VoteKind};
use delmora_types::{Slot, ValidatorIndex, View};

use crate::chain::Chain;
use crate::crypto::Keyring;

/// Longer than every leader view's deadline.
const LEADER_DELAY_MS: u64 = 60_000;
/// Longer than a coin view without the delayed messages.
const COIN_VIEW_DELAY_MS: u64 = 3_000;
const MAX_KNOWN_WINNERS: usize = 1_024;

#[derive(Default)]
pub(crate) struct Adversary {
    known_winners: BTreeMap<(Slot, View), ValidatorIndex>,
}

impl Adversary {
    /// Returns the extra delay of `message`. Every leader's proposal misses its deadline. In a coin
    /// view, `f` proposers are delayed so that only `q` finish, and once the coin is revealed so is
    /// every vote and certificate that would help the winner of a full view. In even slots, every
    /// proposal of a sampled view misses its deadline too. In odd slots, its revealed winner is silenced.
    pub fn choose_delay_ms(
        &mut self,
        keyring: &Keyring,
        chain: &Chain,
        sender: ValidatorIndex,
        message: &Message,
    ) -> u64 {
        let Some((slot, view)) = message.get_slot_and_view() else {
            return 0;
        };
        let helps_winner = |statement: &Statement| match statement.kind {
            VoteKind::Prepare(proposer) | VoteKind::Lock(proposer) => {
                self.known_winners.get(&(slot, view)) == Some(&proposer)
            }
            VoteKind::Commit => false,
        };
        let committee = chain.get_committee(slot);
        let is_delayed = match message {
            Message::Proposal(_)
                if committee.is_leader_view(view)
                    || (slot.0.is_multiple_of(2) && committee.is_sampled_view(view)) =>
            {
                return LEADER_DELAY_MS;
            }
            _ if committee.is_sampled_view(view)
                && self.known_winners.get(&(slot, view)) == Some(&sender) =>
            {
                true
            }
            Message::Vote(_) | Message::Certificate(_) if committee.is_sampled_view(view) => false,
            Message::Proposal(_) => {
                let rank = (slot.0.wrapping_add(u64::from(sender.0) + u64::from(view.0))) as usize
                    % keyring.genesis.get_validator_count();
                rank < keyring.genesis.get_max_faults()
            }
            Message::Vote(vote) => helps_winner(&vote.statement),
            Message::Certificate(certificate) => helps_winner(&certificate.statement),
            Message::CoinShare { .. } => {
                self.known_winners
                    .entry((slot, view))
                    .or_insert_with(|| chain.elect_winner(keyring, slot, view));
                if self.known_winners.len() > MAX_KNOWN_WINNERS {
                    self.known_winners.pop_first();
                }
                false
            }
            _ => false,
        };
        if is_delayed { COIN_VIEW_DELAY_MS } else { 0 }
    }
}
