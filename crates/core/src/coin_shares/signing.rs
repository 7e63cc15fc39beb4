//! Recovery and use of the own coin shares.

use delmora_types::CoinShare;

use super::CoinShares;
use crate::Committee;
use crate::context::Context;

impl CoinShares {
    pub fn recover(context: &Context) -> Self {
        let mut shares = Self::default();
        for committee in context.membership.get_window() {
            let known = context
                .coin_shares
                .find_share(committee)
                .or(shares.find_share(committee))
                .cloned();
            let share = known.unwrap_or_else(|| {
                context
                    .chain
                    .state
                    .get_governance()
                    .recover_coin_share(committee, &context.secret_key)
            });
            shares.0.push((committee.get_coin_public_key(), share));
        }
        shares
    }

    /// Returns whether this validator has no share of the current set's generated key, although it is in that set.
    pub fn is_share_missing(&self, context: &Context) -> bool {
        let committee = &context.committee;
        committee.has_validator(context.own_index)
            && committee.get_coin_public_key() != context.genesis.get_coin_public_key()
            && self.find_share(committee).is_some_and(Option::is_none)
    }

    pub fn sign_share(
        &self,
        context: &Context,
        committee: &Committee,
        message: &[u8],
    ) -> Option<CoinShare> {
        if committee.get_coin_public_key() == context.genesis.get_coin_public_key() {
            return Some(context.signer.sign_coin_share(message));
        }
        Some(
            context
                .signer
                .sign_with_share(self.find_share(committee)?.as_ref()?, message),
        )
    }
}
