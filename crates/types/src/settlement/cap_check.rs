//! The check of one block's payments against the caps (N2).

use super::totals::CurrencyCode;
use super::totals_column::TotalsColumn;
use crate::search::find_sorted_index;
use crate::{MemberId, TransferRef};

/// Returns the indexes of the debtor and the creditor of `transfer` in the ascending `members`.
#[inline]
pub(super) fn find_parties(members: &[MemberId], transfer: TransferRef<'_>) -> Option<[usize; 2]> {
    let find_index = |member: MemberId| find_sorted_index(members, member.0, |id| id.0);
    Some([
        find_index(transfer.get_debtor_member())?,
        find_index(transfer.get_creditor_member())?,
    ])
}

/// What each member may still pay in one currency: its cap minus its unsettled net debit.
pub(super) struct Headroom<'a> {
    pub currency: CurrencyCode,
    /// Without the payments of the open cycle.
    pub base_minor: &'a [i128],
    /// Before the block.
    pub open_totals: &'a TotalsColumn,
    /// Empty until the block has a payment in this currency.
    pub current_minor: Vec<i128>,
}

/// Decides the payments of one block, in block order. It changes no state.
pub struct CapCheck<'a> {
    pub(super) members: &'a [MemberId],
    pub(super) currencies: Vec<Headroom<'a>>,
}

impl CapCheck<'_> {
    /// Returns whether the payment `transfer` is within its debtor's cap, and then counts it for
    /// both members. Every payment in a currency without caps fails.
    #[inline]
    pub fn try_debit(&mut self, transfer: TransferRef<'_>) -> bool {
        let mut currencies = self.currencies.iter_mut();
        let headroom = currencies.find(|headroom| headroom.currency.matches_transfer(transfer));
        let (Some(headroom), Some([debtor, creditor])) =
            (headroom, find_parties(self.members, transfer))
        else {
            return false;
        };
        let amount_minor = i128::from(transfer.get_amount_minor());
        // These raise no net debit, so they also pass under a lowered cap.
        if debtor == creditor || amount_minor == 0 {
            return true;
        }
        if headroom.current_minor.is_empty() {
            let members = (headroom.base_minor.iter()).zip(headroom.open_totals.iter_rows());
            headroom.current_minor =
                Vec::from_iter(members.map(|(base_minor, totals)| {
                    base_minor.wrapping_sub(totals.get_net_debit_minor())
                }));
        }
        let current_minor = &mut headroom.current_minor;
        let is_within_cap = amount_minor <= current_minor[debtor];
        if is_within_cap {
            current_minor[debtor] -= amount_minor;
            current_minor[creditor] += amount_minor;
        }
        is_within_cap
    }
}
