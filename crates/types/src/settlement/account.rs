//! One member's caps and totals, as its leaf of `statements_root` commits to them (N1).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::totals::{CurrencyCode, Totals, decimal_text};
use crate::error::ensure;
use crate::{Hash, MemberId, Result, Slot, codec};

/// Differs from the tag of every leaf, inner node and salt.
const ACCOUNT_TAG: u8 = 0x0f;

/// The consecutive slots whose payments are settled together (N4).
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Cycle {
    /// Cycles count from 1.
    pub number: u64,
    /// Its first slot.
    pub first_slot: Slot,
    /// Its last slot, once it is closed.
    pub last_slot: Option<Slot>,
    /// Whether it no longer counts against caps.
    pub is_settled: bool,
}

/// One member's state in one currency.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct CurrencyAccount {
    /// The currency.
    pub currency: CurrencyCode,
    /// The totals begin with this slot, the one after the currency's first cap.
    pub first_slot: Slot,
    /// The highest unsettled net debit, in the minor unit.
    #[serde(with = "decimal_text")]
    #[schema(value_type = String)]
    pub cap_minor: u64,
    /// The sum of the settled cycles that have left the account.
    pub earlier_totals: Totals,
    /// One for each of the account's `cycles`.
    pub cycle_totals: Vec<Totals>,
}

impl CurrencyAccount {
    /// Returns what counts against the cap. `cycles` are those of the account.
    pub fn compute_net_debit_minor(&self, cycles: &[Cycle]) -> i128 {
        let unsettled =
            (self.cycle_totals.iter().zip(cycles)).filter(|(_, cycle)| !cycle.is_settled);
        (unsettled.fold(Totals::default(), |sum, (totals, _)| sum + *totals)).get_net_debit_minor()
    }
}

/// One member's caps and totals. It holds nothing about another member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Account {
    /// The member.
    pub member: MemberId,
    /// Whether a payment over a cap, or in an unlisted currency, is refused.
    pub are_caps_enforced: bool,
    /// The latest cycles, oldest first. The last one is open.
    pub cycles: Vec<Cycle>,
    /// In ascending order of currency.
    pub currencies: Vec<CurrencyAccount>,
}

impl Account {
    /// Requires totals for each cycle in each currency.
    pub(crate) fn validate_shape(&self) -> Result<()> {
        let cycle_count = self.cycles.len();
        ensure!(
            (self.currencies.iter()).all(|account| account.cycle_totals.len() == cycle_count),
            "cycle_totals",
            "expected {cycle_count} in each currency"
        );
        Ok(())
    }

    /// Returns the hash of all that no payment changes: everything but the open cycle's totals.
    pub(super) fn compute_base_hash(&self) -> Hash {
        let mut bytes = codec::encode_value(&(self.member, self.are_caps_enforced, &self.cycles));
        for account in &self.currencies {
            let closed_totals = (account.cycle_totals.split_last()).map(|(_, closed)| closed);
            let caps = (account.currency, account.first_slot, account.cap_minor);
            borsh::to_writer(&mut bytes, &(caps, account.earlier_totals, closed_totals))
                .expect("sequence lengths fit in u32");
        }
        Hash::compute_in_domain("delmora/v4/account", &[&bytes])
    }

    /// Returns the first sibling in the path of the member's statement head.
    pub fn compute_hash(&self) -> Hash {
        let open_totals = (self.currencies.iter()).flat_map(|account| account.cycle_totals.last());
        let mut message = Vec::new();
        write_account_message(
            &self.compute_base_hash(),
            open_totals.copied(),
            &mut message,
        );
        Hash::compute(&[&message])
    }
}

/// Appends the preimage of [`Account::compute_hash`] to `output`.
#[inline]
pub(super) fn write_account_message(
    base_hash: &Hash,
    open_totals: impl Iterator<Item = Totals>,
    output: &mut Vec<u8>,
) {
    output.push(ACCOUNT_TAG);
    output.extend_from_slice(&base_hash.0);
    for totals in open_totals {
        BorshSerialize::serialize(&totals, output).expect("a write to memory succeeds");
    }
}
