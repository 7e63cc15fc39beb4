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

use crate::instruction::{convert_date, get_today, normalize_identifier};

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
    /// The date, amount, accounts, `EndToEndId`, and `TxId` or `RtrId`. Distinct payments can share those too.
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

    /// Returns whether `other` states each identifier of this form, with its value.
    pub fn is_part_of(&self, other: &Self) -> bool {
        (self.form.chunks(8).zip(other.form.chunks(8)))
            .all(|(own, others)| own == [0; 8] || own == others)
    }
}

/// A position in a sequence of claims. A transaction passes each claim whose predecessor does not decide it.
#[derive(Clone, Debug)]
pub(super) struct Claim {
    pub subject: Subject,
    name: Hash,
    /// [`Message::hash_values`], which only a claim after the first of a reference needs.
    pub values_hash: Option<Hash>,
    /// The time in the marker's dated id. Without one, the marker is permanent.
    time_ms: Option<u64>,
    number: u64,
    pub own: Claimant,
    /// The winner of this claim, once it is known to be another id.
    pub predecessor: Option<Claimant>,
    /// The predecessor is paid and equal, but lacks an identifier of this form. A *binding* claims to supply it,
    /// since of two forms with different identifiers at most one is a resend.
    pub needs_binding: bool,
    /// It waits for the first claim of its return. Two returns could otherwise each win one, and wait for each other.
    pub is_deferred: bool,
}

impl Claim {
    pub fn needs_submission(&self) -> bool {
        !self.is_deferred && (self.predecessor.is_none() || self.needs_binding)
    }

    /// Returns whether the identifiers of `winner` show that it is another payment, or a return of another one.
    pub fn is_distinct_from(&self, winner: &Claimant) -> bool {
        match self.subject {
            Subject::Uetr => false,
            Subject::Reference => !self.own.is_part_of(winner) && !winner.is_part_of(&self.own),
            Subject::Return => {
                let uetrs = [&self.own.form[8..], &winner.form[8..]];
                uetrs[0] != uetrs[1] && !uetrs.contains(&&[0; 8][..])
            }
        }
    }

    /// Returns whether `winner` has this transaction's id, apart from its spelling, its date or a return's UETR.
    pub fn has_same_id(&self, winner: &Claimant) -> bool {
        match self.subject {
            Subject::Uetr => true,
            Subject::Reference => self.own.form == winner.form,
            Subject::Return => self.own.form[..8] == winner.form[..8],
        }
    }

    /// Returns the marker of this claim, or of its binding.
    pub fn build_marker(
        &self,
        debtor_member: MemberId,
        parameters: &Parameters,
        now_ms: u64,
    ) -> TransferBody {
        let (name, number) = match self.predecessor {
            Some(Claimant { id, form }) => (
                Hash::compute_in_domain("delmora/v4/binding", &[&id, &form]),
                0,
            ),
            None => (self.compute_name(), self.number),
        };
        let name = format!("{NAME_PREFIX}{name}");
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
        (self.number, self.predecessor, self.needs_binding) = (self.number + 1, None, false);
    }

    pub fn needs_values_hash(&self) -> bool {
        self.subject == Subject::Reference && self.number > 0 && self.values_hash.is_none()
    }

    /// After its first claim, a reference continues among the payments with equal values.
    fn compute_name(&self) -> Hash {
        self.values_hash.map_or(self.name, |values_hash| {
            Hash::compute_in_domain("delmora/v4/narrow-claim", &[&self.name.0, &values_hash.0])
        })
    }

    /// Passes the claim of a distinct payment. Returns `false` if no claim remains, which bounds the rounds of
    /// many payments that differ only in their UETRs.
    pub fn pass_distinct(&mut self) -> bool {
        self.advance_number();
        self.number <= MAX_DISTINCT_COUNT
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
    let mut add_claims = |subject, name, form, times: Option<Vec<u64>>| {
        let times = times.map_or(vec![None], |times| times.into_iter().map(Some).collect());
        claims.extend(times.into_iter().map(|time_ms| Claim {
            subject,
            name,
            values_hash: None,
            time_ms,
            number: 0,
            own: Claimant { id, form },
            predecessor: None,
            needs_binding: false,
            is_deferred: false,
        }));
    };
    let list_date_times = || match context.is_dated {
        true => Some(vec![date_ms]),
        false => Some(clock.list_date_times(date_ms)),
    };
    let is_return = message.get_kind() == MessageKind::Return;
    if is_return {
        let own_id = return_id.or(transaction_id);
        if uetr.is_some() {
            let name = hash_parts(&[Some("return"), uetr]);
            add_claims(Subject::Return, name, build_form([own_id, None]), None);
        }
        // Only a UETR names one payment for ever. A `TxId` recurs, and an `EndToEndId` names none.
        if transaction_id.is_some() {
            let (date, amount) = message.find_original_terms(index);
            let terms = [
                context.creditor_member.map(|member| member.to_string()),
                date.map(|date| date.to_string()),
                amount.map(|amount| format!("{} {}", amount.amount_minor, amount.currency)),
            ];
            let [member, date, amount] = terms.each_ref().map(Option::as_deref);
            let name = hash_parts(&[
                Some("return of"),
                member,
                transaction_id,
                end_to_end_id,
                date,
                amount,
            ]);
            let times = Some(clock.list_epoch_times());
            add_claims(Subject::Return, name, build_form([own_id, uetr]), times);
        }
    } else if uetr.is_some() && context.has_dated_ids {
        let name = hash_parts(&[Some("uetr"), uetr]);
        add_claims(Subject::Uetr, name, id, Some(clock.list_epoch_times()));
    }
    // Distinct payments share an `EndToEndId`. It counts only as an id that the derivation does not normalize.
    let has_raw_id = uetr.is_none() && (context.is_dated || is_return);
    let reference = return_id.or(transaction_id);
    if let Some(amount) = &transaction.amount
        && (reference.is_some() || has_raw_id)
    {
        let kind = if is_return { "return " } else { "" };
        let terms = format!(
            "{kind}{date_ms} {} {}",
            amount.amount_minor, amount.currency
        );
        let name = hash_parts(&[
            Some(&terms),
            debtor_account,
            creditor_account,
            reference,
            end_to_end_id,
        ]);
        let form = build_form([transaction_id, uetr]);
        add_claims(Subject::Reference, name, form, list_date_times());
    }
    for claim in claims.iter_mut().skip(1) {
        claim.is_deferred = claim.subject == Subject::Return;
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
            bytes.extend(message.hash_values(0).0);
            for claim in list_claims(&message, 0, context) {
                let marker = claim.build_marker(MemberId(0), &Parameters::new(0), now_ms);
                bytes.extend([&marker.id, marker.remittance.as_bytes()].concat());
            }
        }
        assert_eq!(
            Hash::compute(&[&bytes]).to_string(),
            "1b8bbdb4defef3f388b0b6e1c2c26fc9990f403c0fbeb970a39e46db12b85269"
        );
    }
}
