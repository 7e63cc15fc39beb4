//! The markers that order the forms of one payment whose ids differ. This is a stored format.
//!
//! The derivation of a payment's id never changes. So before it is paid or cancelled, a transaction submits a
//! *claim*: a marker whose id follows from what all its forms share, and which states the transaction's id. The
//! first claim wins, and a later form waits for the outcome of that id, its *predecessor*.

use delmora_client::make_dated_id;
use delmora_iso20022::{Identifiers, Message, MessageKind};
use delmora_types::api::compute_dated_deadline_ms;
use delmora_types::{
    Hash, ImportedId, Marker, MemberId, Parameters, Slot, Transfer, TransferBody, TransferKey,
    derive_batch_marker_id,
};

use super::comparison::normalize_identifier;
use crate::id_kinds::get_today;
use crate::instruction::convert_date;

/// No reference and no file's name has this character.
const NAME_PREFIX: &str = "\0claim:";
/// How long before its midnight UTC a date begins in the easternmost time zone.
const DATE_LEAD_MS: u64 = 14 * 3_600_000;
const MAX_DISTINCT_COUNT: u64 = 3;

/// What the forms of a claim share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Subject {
    /// The UETR, which has a dated id for each settlement date.
    Uetr,
    /// The date, amount, accounts and weakest identifier. Distinct payments can share those too.
    Reference,
    /// The original payment of a return.
    Return,
}

/// The payload of a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Claimant {
    pub id: [u8; 16],
    /// Two hashes of identifiers, or zeros for an absent one. Equal forms differ only in the spelling of their ids.
    pub form: [u8; 16],
}

impl Claimant {
    /// Returns the payload of `transfer`, if it is a claim or an alias.
    pub fn from_marker(transfer: &Transfer) -> Option<Self> {
        let (id, form) = match transfer.as_ref().get_marker()? {
            Marker::Import(ids) => (ids.first())
                .filter(|import| import.slot == Slot(0))
                .map(|import| (import.id, import.fingerprint))?,
            Marker::Batch { digest, .. } => (*digest.0.first_chunk()?, *digest.0.last_chunk()?),
            _ => return None,
        };
        Some(Self { id, form })
    }

    /// Only an import can have a dated id and a payload. The ledger ignores an entry of slot 0.
    pub fn build_dated_marker(self, key: TransferKey) -> TransferBody {
        let (id, slot, fingerprint) = (self.id, Slot(0), self.form);
        let import = ImportedId {
            id,
            slot,
            fingerprint,
        };
        Marker::Import(vec![import]).to_body(key, 0)
    }

    /// Returns whether both state an identifier, and with different values.
    pub fn is_distinct_from(&self, other: &Self) -> bool {
        (self.form.chunks(8).zip(other.form.chunks(8)))
            .any(|(left, right)| left != right && left != [0; 8] && right != [0; 8])
    }
}

/// A position in a sequence of claims. A transaction passes each claim whose predecessor does not decide it.
#[derive(Clone, Debug)]
pub(super) struct Claim {
    pub subject: Subject,
    name: Hash,
    /// Replaces `name` after the claims of distinct payments.
    narrower_name: Option<Hash>,
    /// The time in the marker's dated id. Without one, the marker is permanent.
    time_ms: Option<u64>,
    number: u64,
    pub own: Claimant,
    /// The winner of this claim, once it is known to be another id.
    pub predecessor: Option<Claimant>,
}

impl Claim {
    pub fn build_marker(
        &self,
        debtor_member: MemberId,
        parameters: &Parameters,
        now_ms: u64,
    ) -> TransferBody {
        let (name, number) = (format!("{NAME_PREFIX}{}", self.name), self.number);
        let build_key = |id| TransferKey { debtor_member, id };
        if let Some(time_ms) = self.time_ms {
            let id = make_dated_id(time_ms, format!("{name}:{number}"));
            return self.own.build_dated_marker(build_key(id));
        }
        let digest = [self.own.id, self.own.form];
        let marker = Marker::Batch {
            row_count: 0,
            digest: Hash(std::array::from_fn(|index| digest.as_flattened()[index])),
        };
        marker.to_body(
            build_key(derive_batch_marker_id(&name, number)),
            compute_dated_deadline_ms(now_ms, parameters),
        )
    }

    pub fn advance_number(&mut self) {
        (self.number, self.predecessor) = (self.number + 1, None);
    }

    /// Passes the claim of a distinct payment. After a few it continues among those that also share the `TxId`.
    /// Returns `false` if no claim remains, which bounds the rounds of many payments that differ only in their ids.
    pub fn pass_distinct(&mut self) -> bool {
        self.advance_number();
        if self.number < MAX_DISTINCT_COUNT {
            return true;
        }
        let name = self.narrower_name.take();
        (name.map(|name| (self.name, self.number) = (name, 0))).is_some()
    }
}

/// Hashes `parts`, in each of which the spelling of an identifier does not count.
fn hash_parts(parts: &[Option<&str>]) -> Hash {
    let mut text = String::new();
    for part in parts {
        text.extend([&normalize_identifier(part.unwrap_or_default()), "\0"]);
    }
    Hash::compute_in_domain("delmora/v4/claim", &[text.as_bytes()])
}

fn build_form(identifiers: [Option<&str>; 2]) -> [u8; 16] {
    let hashes = identifiers.map(|text| text.map_or(Hash([0; 32]), |_| hash_parts(&[text])));
    std::array::from_fn(|index| hashes[index / 8].0[index % 8])
}

/// The times that the dated id of a claim can have at `now_ms`.
#[derive(Clone, Copy)]
pub(super) struct ClaimClock {
    pub now_ms: u64,
    pub window_ms: u64,
}

impl ClaimClock {
    /// The distance from both ends of a range, for the errors of clocks.
    fn get_margin_ms(self) -> u64 {
        self.window_ms / 72
    }

    /// Returns for how long a dated id of `time_ms` stays usable, or `None` if it is not usable now.
    fn get_remaining_ms(self, time_ms: u64) -> Option<u64> {
        let start_ms = time_ms.saturating_sub(self.window_ms / 8);
        let age_ms = self.now_ms.checked_sub(start_ms + self.get_margin_ms())?;
        (self.window_ms - 2 * self.get_margin_ms()).checked_sub(age_ms)
    }

    /// Returns the usable multiples of half a window. Two calls within 34 of its 72 hours share one.
    fn list_epoch_times(self) -> Vec<u64> {
        let epoch_ms = (self.window_ms / 2).max(1);
        let last = (self.now_ms + self.window_ms / 8) / epoch_ms;
        let times = (last.saturating_sub(2)..=last).map(|epoch| epoch * epoch_ms);
        Vec::from_iter(times.filter(|time_ms| self.get_remaining_ms(*time_ms).is_some()))
    }

    /// Returns one time during the date at `date_ms` and the next, and otherwise also those of the present.
    /// Two calls on or after that date and within a quarter of the window share one.
    fn list_date_times(self, date_ms: u64) -> Vec<u64> {
        let time_ms =
            (date_ms + self.window_ms / 8).saturating_sub(DATE_LEAD_MS + self.get_margin_ms());
        match self.get_remaining_ms(time_ms) {
            Some(remaining_ms) if remaining_ms >= self.window_ms / 4 => vec![time_ms],
            Some(_) => [vec![time_ms], self.list_epoch_times()].concat(),
            None => self.list_epoch_times(),
        }
    }
}

/// What the claims of a transaction depend on, beside its message.
pub(super) struct ClaimContext {
    pub clock: ClaimClock,
    pub id: [u8; 16],
    /// Whether its settlement date has dated ids.
    pub is_dated: bool,
    /// Whether any settlement date has.
    pub has_dated_ids: bool,
    pub creditor_member: Option<MemberId>,
}

/// Returns the claims that transaction `index` of a pacs.008 or pacs.004 must win before its id is used.
pub(super) fn list_claims(message: &Message, index: usize, context: ClaimContext) -> Vec<Claim> {
    let ClaimContext { clock, id, .. } = context;
    let transaction = &message.transactions[index];
    let Identifiers {
        uetr,
        transaction_id,
        end_to_end_id,
        return_id,
        accounts: [debtor_account, creditor_account],
    } = message.get_identifiers(index);
    let date_ms = convert_date(transaction.settlement_date.unwrap_or_else(get_today));
    // A dated id cannot be used before its range, so the next form would wait in vain.
    if context.is_dated && date_ms > clock.now_ms + clock.window_ms / 8 {
        return Vec::new();
    }
    let mut claims = Vec::new();
    let mut add_claims = |subject, names: (Hash, Option<Hash>), form, times: Option<Vec<u64>>| {
        let times = times.map_or(vec![None], |times| times.into_iter().map(Some).collect());
        claims.extend(times.into_iter().map(|time_ms| Claim {
            subject,
            name: names.0,
            narrower_name: names.1,
            time_ms,
            number: 0,
            own: Claimant { id, form },
            predecessor: None,
        }));
    };
    let list_date_times = || match context.is_dated {
        true => Some(vec![date_ms]),
        false => Some(clock.list_date_times(date_ms)),
    };
    if message.get_kind() == MessageKind::Return {
        let own_id = return_id.or(transaction_id);
        let scope = (context.creditor_member).map_or_else(String::new, |member| member.to_string());
        // Only a UETR names one payment for ever, and an `EndToEndId` names none.
        let (name, times) = match (uetr, transaction_id) {
            (Some(_), _) => (hash_parts(&[Some("return"), uetr]), None),
            (None, Some(_)) => (
                hash_parts(&[Some("return of"), Some(&scope), transaction_id]),
                Some(clock.list_epoch_times()),
            ),
            (None, None) => (
                hash_parts(&[
                    Some("return on"),
                    Some(&date_ms.to_string()),
                    own_id.or(end_to_end_id),
                ]),
                list_date_times(),
            ),
        };
        add_claims(
            Subject::Return,
            (name, None),
            build_form([own_id, None]),
            times,
        );
        return claims;
    }
    if uetr.is_some() && context.has_dated_ids {
        let name = hash_parts(&[Some("uetr"), uetr]);
        add_claims(
            Subject::Uetr,
            (name, None),
            id,
            Some(clock.list_epoch_times()),
        );
    }
    if let (Some(weakest), Some(amount)) = (end_to_end_id.or(transaction_id), &transaction.amount) {
        let terms = format!("{date_ms} {} {}", amount.amount_minor, amount.currency);
        let hash_name = |transaction_id| {
            hash_parts(&[
                Some(&terms),
                debtor_account,
                creditor_account,
                Some(weakest),
                transaction_id,
            ])
        };
        let narrower_name = end_to_end_id
            .and(transaction_id)
            .map(|id| hash_name(Some(id)));
        let form = build_form([transaction_id, uetr]);
        add_claims(
            Subject::Reference,
            (hash_name(None), narrower_name),
            form,
            list_date_times(),
        );
    }
    claims
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const HOUR_MS: u64 = 3_600_000;
    const DATE_MS: u64 = 20_000 * 24 * HOUR_MS;

    fn build_clock(now_ms: u64) -> ClaimClock {
        let window_ms = 72 * HOUR_MS;
        ClaimClock { now_ms, window_ms }
    }

    #[test]
    fn two_forms_that_are_close_in_time_share_a_valid_claim() {
        let mut generator = StdRng::seed_from_u64(1);
        let list_dated = |clock: ClaimClock| clock.list_date_times(DATE_MS);
        for _ in 0..100_000 {
            let first_ms = DATE_MS - DATE_LEAD_MS + generator.random_range(0..200 * HOUR_MS);
            for (list_times, max_gap_ms) in [
                (ClaimClock::list_epoch_times as fn(_) -> _, 34 * HOUR_MS),
                (list_dated, 18 * HOUR_MS),
            ] {
                let second_ms = first_ms + generator.random_range(0..max_gap_ms);
                let [first, second] = [first_ms, second_ms].map(|ms| list_times(build_clock(ms)));
                assert!(first.iter().any(|time_ms| second.contains(time_ms)));
                for time_ms in first {
                    let id = make_dated_id(time_ms, "");
                    let debtor_member = MemberId(0);
                    let range = TransferKey { debtor_member, id }.get_range_ms(72 * HOUR_MS);
                    assert!(range.unwrap().contains(&first_ms));
                }
            }
        }
    }

    /// Gateways of different releases must submit the same claims.
    #[test]
    fn the_markers_are_pinned() {
        let mut bytes = Vec::new();
        for (xml, is_dated) in [
            (
                include_str!("../../../../examples/gateway/pacs.008.xml"),
                false,
            ),
            (
                include_str!("../../../../examples/gateway/pacs.008.xml"),
                true,
            ),
            (
                include_str!("../../../iso20022/tests/samples/pacs.004.xml"),
                false,
            ),
        ] {
            let message = Message::parse_bytes(xml.as_bytes()).unwrap();
            let now_ms = convert_date(message.transactions[0].settlement_date.unwrap());
            let context = ClaimContext {
                clock: build_clock(now_ms),
                id: [1; 16],
                is_dated,
                has_dated_ids: is_dated,
                creditor_member: Some(MemberId(1)),
            };
            for claim in list_claims(&message, 0, context) {
                let marker = claim.build_marker(MemberId(0), &Parameters::new(0), now_ms);
                bytes.extend([&marker.id, marker.remittance.as_bytes()].concat());
            }
        }
        assert_eq!(
            Hash::compute(&[&bytes]).to_string(),
            "be5e89a711f46ba8e259c1142dc898cb8734094b7fe0af6dd855c38ea50169f9"
        );
    }
}
