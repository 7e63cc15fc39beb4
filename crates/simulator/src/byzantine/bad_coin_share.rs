//! Sends a share of the wrong message as soon as a coin view begins, so that it is combined first.

use delmora_core::Message;
use delmora_types::Coin;

use super::{Actor, Behavior};
use crate::ValidatorSet;

pub(super) struct BadCoinShare;

impl Behavior for BadCoinShare {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        let coin_view = match &message {
            Message::Proposal(proposal) => Some((proposal.get_slot(), proposal.get_view())),
            _ => None,
        };
        actor.send(recipients, message);
        if let Some((slot, view)) =
            coin_view.filter(|(_, view)| !actor.committee.is_leader_view(*view))
        {
            let share = actor.forge_coin_share(b"another message");
            actor.broadcast(Message::CoinShare { slot, view, share });
            actor.broadcast(Message::Coin {
                slot,
                view,
                coin: Coin(share.0),
            });
        }
    }
}
