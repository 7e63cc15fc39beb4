//! The markers that order the forms of one payment whose ids differ. This is a stored format.
//!
//! The derivation of a payment's id never changes. So before it is paid or cancelled, a transaction submits a
//! *claim*: a marker whose id follows from what all its forms share, and which states the transaction's id. The
//! first claim wins, and a later form waits for the outcome of that id, its *predecessor*.

use std::num::NonZeroU32;

use delmora_client::make_dated_id;
use delmora_iso20022::{Amount, Identifiers, Message, MessageKind};
use delmora_types::api::compute_dated_deadline_ms;
use delmora_types::{
    Hash, ImportedId, Marker, MemberId, Parameters, Slot, Transfer, TransferBody, TransferKey,
    derive_batch_marker_id,
};

use crate::instruction::{convert_date, normalize_identifier};

/// No reference and no file's name has this character.
const NAME_PREFIX: &str = "\0claim:";
/// How long before its midnight UTC a date begins in the easternmost time zone.
const DATE_LEAD_MS: u64 = 14 * 3_600_000;
const DAY_MS: u64 = 24 * 3_600_000;

/// The ledger's id of a payment or a marker.
pub(super) type Id = [u8; 16];

/// Two hashes of identifiers, or zeros for an absent one. Equal forms differ only in the spelling of their ids.
pub(super) type Form = [[u8; 6]; 2];

/// What the forms of a claim share. With the time of a sequence, this is the order of a transaction's claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    /// The original payment of a return.
    Return,
    /// The UETR, which has a dated id for each settlement date.
    Uetr,
    /// The date, amount, accounts, `EndToEndId`, and `TxId` or `RtrId`. Distinct payments can share those too.
    Reference,
}

/// The amount of a return, or zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct ClaimedAmount {
    pub amount_minor: u64,
    pub currency: [u8; 3],
}

impl From<&Amount> for ClaimedAmount {
    fn from(amount: &Amount) -> Self {
        Self {
            amount_minor: amount.amount_minor,
            currency: amount.currency.as_bytes().try_into().unwrap_or_default(),
        }
    }
}

/// The payload of a claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Claimant {
    pub id: Id,
    pub form: Form,
    /// A hash of the earlier claims that were submitted with this one. It counts only if the id has won them all.
    pub condition: Option<NonZeroU32>,
    pub amount: ClaimedAmount,
}

/// Returns the time of a dated `id`.
pub(super) fn get_time_ms(id: Id) -> Option<u64> {
    let debtor_member = MemberId(0);
    TransferKey { debtor_member, id }.get_time_ms()
}

fn join_bytes<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    let mut bytes = parts.iter().copied().flatten().copied();
    std::array::from_fn(|_| bytes.next().unwrap_or(0))
}

impl Claimant {
    /// Returns the payload of an alias or a withdrawal.
    pub fn from_id(id: Id) -> Self {
        Self {
            id,
            ..Self::default()
        }
    }

    /// Returns the payload of `transfer`, if it is a claim or an alias.
    pub fn from_marker(transfer: &Transfer) -> Option<Self> {
        Self::from_payload(transfer.as_ref().get_marker()?)
    }

    pub fn from_payload(marker: Marker) -> Option<Self> {
        let (id, form, condition, amount): (_, [u8; 12], _, [u8; 11]) = match marker {
            Marker::Import(entries) => {
                let entry = entries.first().filter(|entry| entry.slot == Slot(0))?;
                let amount = entries.get(1).map_or([0; 16], |entry| entry.fingerprint);
                (
                    entry.id,
                    *entry.fingerprint.first_chunk()?,
                    u32::from_be_bytes(*entry.fingerprint.last_chunk()?),
                    *amount.first_chunk()?,
                )
            }
            Marker::Batch { row_count, digest } => (
                *digest.0.first_chunk()?,
                *digest.0[16..].first_chunk()?,
                0,
                join_bytes(&[&row_count.to_be_bytes(), &digest.0[28..]]),
            ),
            _ => return None,
        };
        Some(Self {
            id,
            form: [*form.first_chunk()?, *form.last_chunk()?],
            condition: NonZeroU32::new(condition),
            amount: ClaimedAmount {
                amount_minor: u64::from_be_bytes(*amount.first_chunk()?),
                currency: *amount.last_chunk()?,
            },
        })
    }

    /// Only an import can have a dated id and a payload. The ledger ignores an entry of slot 0.
    pub fn build_dated_marker(self, key: TransferKey) -> TransferBody {
        let build_entry = |fingerprint| ImportedId {
            id: self.id,
            slot: Slot(0),
            fingerprint,
        };
        let condition = self.condition.map_or(0, NonZeroU32::get).to_be_bytes();
        let mut entries = vec![build_entry(join_bytes(&[
            self.form.as_flattened(),
            &condition,
        ]))];
        if self.amount != ClaimedAmount::default() {
            let amount_bytes = self.amount.amount_minor.to_be_bytes();
            entries.push(build_entry(join_bytes(&[
                &amount_bytes,
                &self.amount.currency,
            ])));
        }
        Marker::Import(entries).to_body(key, 0)
    }

    /// A permanent claim is the first of its transaction, so it has no condition.
    fn build_permanent_marker(self, key: TransferKey, expires_at_ms: u64) -> TransferBody {
        assert_eq!(self.condition, None);
        let parts = [&self.id, self.form.as_flattened(), &self.amount.currency];
        let marker = Marker::Batch {
            row_count: self.amount.amount_minor,
            digest: Hash(join_bytes(&parts)),
        };
        marker.to_body(key, expires_at_ms)
    }

    /// Returns whether `other` states each identifier of this form, with its value.
    pub fn is_part_of(&self, other: &Self) -> bool {
        (self.form.iter().zip(&other.form)).all(|(own, others)| *own == [0; 6] || own == others)
    }
}

/// The markers that share a name and differ in their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Sequence {
    /// The time in their dated ids. Without one, they are permanent.
    time_ms: Option<u64>,
    name: Hash,
}

impl Sequence {
    /// Returns the sequence whose markers, the *aliases*, each name an id that was paid instead of `id`. If the first
    /// names `id` itself, that is a payment of its own.
    pub fn for_alias(id: Id) -> Self {
        Self {
            name: Hash::compute_in_domain("delmora/v4/alias", &[&id]),
            time_ms: get_time_ms(id),
        }
    }

    /// Returns the sequence whose first marker states that `id` is cancelled by a transaction that waited for it. That
    /// does not know whether `id` is a form of a paid payment.
    pub fn for_abandonment(id: Id) -> Self {
        Self::for_alias(id).derive_sequence("delmora/v4/abandonment", &[&id])
    }

    /// Returns whether a return of the payment `original`, by [`hash_original`], is foreign to this sequence.
    pub fn names_other_original(&self, original: &Hash) -> bool {
        self.time_ms.is_some() && self.name != *original
    }

    fn derive_sequence(self, domain: &str, parts: &[&[u8]]) -> Self {
        let name = Hash::compute_in_domain(domain, parts);
        Self { name, ..self }
    }

    /// Returns the sequence in which a reference continues after its first claim: that of equal values in any
    /// version of the message.
    pub fn derive_narrow(self, values_hash: Hash) -> Self {
        self.derive_sequence("delmora/v4/narrow-claim", &[&self.name.0, &values_hash.0])
    }

    /// Returns the sequence whose first marker, a *binding*, supplies an identifier that the form `paid` lacks.
    /// Of two forms with different identifiers, at most one is its resend.
    pub fn derive_binding(self, paid: &Claimant) -> Self {
        self.derive_sequence("delmora/v4/binding", &[&paid.id, paid.form.as_flattened()])
    }

    /// Returns the sequence whose first marker states that the conditional claim of `claimant` does not count.
    pub fn derive_withdrawal(self, claimant: &Claimant) -> Option<Self> {
        let condition = claimant.condition?.get().to_be_bytes();
        let parts = [&self.name.0[..], &claimant.id, &condition];
        Some(self.derive_sequence("delmora/v4/withdrawal", &parts))
    }

    pub fn derive_marker_id(&self, number: usize) -> Id {
        let name = format!("{NAME_PREFIX}{}", self.name);
        match self.time_ms {
            Some(time_ms) => make_dated_id(time_ms, format!("{name}:{number}")),
            None => derive_batch_marker_id(&name, number as u64),
        }
    }
}

/// One claim to submit.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClaimMarker {
    pub sequence: Sequence,
    pub number: usize,
    pub claimant: Claimant,
}

impl ClaimMarker {
    pub fn build_body(
        &self,
        debtor_member: MemberId,
        parameters: &Parameters,
        now_ms: u64,
    ) -> TransferBody {
        let id = self.sequence.derive_marker_id(self.number);
        let key = TransferKey { debtor_member, id };
        match self.sequence.time_ms {
            Some(_) => self.claimant.build_dated_marker(key),
            None => (self.claimant)
                .build_permanent_marker(key, compute_dated_deadline_ms(now_ms, parameters)),
        }
    }
}

/// A sequence in which a transaction must win a number, after passing the winners of all lower ones.
#[derive(Clone, Debug)]
pub(super) struct Claim {
    pub subject: Subject,
    pub sequence: Sequence,
    /// The payload for number 0, when all of the transaction's claims are submitted at once.
    pub own: Claimant,
}

impl Claim {
    /// Returns whether the identifiers of `winner` show that it is another payment, or a return of another one.
    pub fn is_distinct_from(&self, winner: &Claimant) -> bool {
        match self.subject {
            Subject::Uetr => false,
            Subject::Reference => !self.own.is_part_of(winner) && !winner.is_part_of(&self.own),
            Subject::Return => {
                let uetrs = [self.own.form[1], winner.form[1]];
                uetrs[0] != uetrs[1] && !uetrs.contains(&[0; 6])
            }
        }
    }

    /// Returns whether `winner` has this transaction's id, apart from its spelling, its date or a return's UETR.
    pub fn has_same_id(&self, winner: &Claimant) -> bool {
        match self.subject {
            Subject::Uetr => true,
            Subject::Reference => self.own.form == winner.form,
            Subject::Return => self.own.form[0] == winner.form[0],
        }
    }

    /// Returns whether `winner` is this transaction's claim, without a condition or with `condition`.
    pub fn is_won_by(&self, winner: &Claimant, condition: Option<NonZeroU32>) -> bool {
        (winner.id, winner.amount) == (self.own.id, self.own.amount)
            && [None, condition].contains(&winner.condition)
    }

    /// Returns the condition of the claim after this one.
    fn compute_next_condition(&self) -> NonZeroU32 {
        let parts = [
            &self.own.condition.map_or(0, NonZeroU32::get).to_be_bytes()[..],
            &self.sequence.name.0,
            &self.sequence.time_ms.unwrap_or(0).to_be_bytes(),
            &self.own.amount.amount_minor.to_be_bytes(),
            &self.own.amount.currency,
        ];
        let hash = Hash::compute_in_domain("delmora/v4/claim-condition", &parts);
        NonZeroU32::new(u32::from_be_bytes(join_bytes(&[&hash.0]))).unwrap_or(NonZeroU32::MIN)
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

fn build_form(identifiers: [Option<&str>; 2]) -> Form {
    identifiers.map(|text| text.map_or([0; 6], |_| join_bytes(&[&hash_parts(&[text]).0])))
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

/// Returns the name of the payment that return `index` gives back to `creditor_member`, by its `OrgnlTxId`. Only a
/// UETR names one payment for ever. A `TxId` recurs, and an `EndToEndId` names none.
pub(super) fn hash_original(
    message: &Message,
    index: usize,
    creditor_member: Option<MemberId>,
) -> Option<Hash> {
    let identifiers = message.get_identifiers(index);
    let transaction_id = identifiers.transaction_id?;
    let (date, amount) = message.find_original_terms(index);
    let terms = [
        creditor_member.map(|member| member.to_string()),
        date.map(|date| date.to_string()),
        amount.map(|amount| format!("{} {}", amount.amount_minor, amount.currency)),
    ];
    let [member, date, amount] = terms.each_ref().map(Option::as_deref);
    Some(hash_parts(&[
        Some("return of"),
        member,
        Some(transaction_id),
        identifiers.end_to_end_id,
        date,
        amount,
    ]))
}

/// Returns the claims that transaction `index` of a pacs.008 or pacs.004 must win before its id is used, in
/// the order that all transactions share.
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
    // A transaction without a date settles today, and its first form may have done so yesterday.
    let dates_ms = match transaction.settlement_date {
        Some(date) => [convert_date(date); 2],
        None => [
            clock.now_ms,
            clock.now_ms.saturating_sub(clock.window_ms / 4),
        ]
        .map(|time_ms| time_ms / DAY_MS * DAY_MS),
    };
    let mut claims = Vec::new();
    let mut add_claims = |subject, name, form, times: Option<Vec<u64>>| {
        let times = times.map_or(vec![None], |times| times.into_iter().map(Some).collect());
        let amount = (transaction.amount.as_ref()).filter(|_| subject == Subject::Return);
        let own = Claimant {
            id,
            form,
            condition: None,
            amount: amount.map(ClaimedAmount::from).unwrap_or_default(),
        };
        claims.extend(times.into_iter().map(|time_ms| Claim {
            subject,
            sequence: Sequence { time_ms, name },
            own,
        }));
    };
    let list_date_times = |date_ms| match context.is_dated {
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
        if let Some(name) = hash_original(message, index, context.creditor_member) {
            let times = Some(clock.list_epoch_times());
            add_claims(Subject::Return, name, build_form([own_id, uetr]), times);
        }
    } else if uetr.is_some() && context.has_dated_ids {
        let name = hash_parts(&[Some("uetr"), uetr]);
        let times = Some(clock.list_epoch_times());
        add_claims(Subject::Uetr, name, Form::default(), times);
    }
    // Distinct payments share an `EndToEndId`. It counts only as an id that the derivation does not normalize.
    let has_raw_id = uetr.is_none() && (context.is_dated || is_return);
    let reference = return_id.or(transaction_id);
    if let Some(amount) = &transaction.amount
        && (reference.is_some() || has_raw_id)
    {
        let kind = if is_return { "return " } else { "" };
        for &date_ms in &dates_ms[..1 + usize::from(dates_ms[0] != dates_ms[1])] {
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
            add_claims(Subject::Reference, name, form, list_date_times(date_ms));
        }
    }
    claims.sort_by_key(|claim| (claim.subject, claim.sequence));
    claims.dedup_by_key(|claim| claim.sequence);
    for index in 1..claims.len() {
        claims[index].own.condition = Some(claims[index - 1].compute_next_condition());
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

    #[test]
    fn two_forms_without_a_date_share_a_claim_across_midnight() {
        let xml = include_str!("../../../../examples/gateway/pacs.008.xml")
            .replace("<IntrBkSttlmDt>2026-01-05</IntrBkSttlmDt>", "")
            .replace("<UETR>", "<TxId>1</TxId><UETR>");
        let message = Message::parse_bytes(xml.as_bytes()).unwrap();
        let list_sequences = |now_ms| {
            let context = ClaimContext {
                clock: build_clock(now_ms),
                id: [1; 16],
                is_dated: false,
                has_dated_ids: false,
                creditor_member: None,
            };
            Vec::from_iter(
                list_claims(&message, 0, context)
                    .iter()
                    .map(|claim| claim.sequence),
            )
        };
        for first_ms in (0..72).map(|hour| DATE_MS + hour * HOUR_MS - 1) {
            for gap_ms in (0..=18).map(|hour| hour * HOUR_MS) {
                let [first, second] = [first_ms, first_ms + gap_ms].map(list_sequences);
                assert!(
                    first.iter().any(|sequence| second.contains(sequence)),
                    "{first_ms} and {gap_ms} later"
                );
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
            bytes.extend(message.hash_values(0).unstructured.0);
            for claim in list_claims(&message, 0, context) {
                let (sequence, claimant) = (claim.sequence, claim.own);
                let marker = ClaimMarker {
                    sequence,
                    number: 0,
                    claimant,
                };
                let body = marker.build_body(MemberId(0), &Parameters::new(0), now_ms);
                let payload = Marker::from_body(&body).unwrap();
                assert_eq!(Claimant::from_payload(payload), Some(claimant));
                bytes.extend([&body.id, body.remittance.as_bytes()].concat());
                let derived = [
                    Some(Sequence::for_alias(claimant.id)),
                    Some(Sequence::for_abandonment(claimant.id)),
                    Some(sequence.derive_narrow(message.hash_values(0).unstructured)),
                    Some(sequence.derive_binding(&claimant)),
                    sequence.derive_withdrawal(&claimant),
                ];
                for sequence in derived.into_iter().flatten() {
                    bytes.extend(sequence.derive_marker_id(0));
                }
            }
        }
        assert_eq!(
            Hash::compute(&[&bytes]).to_string(),
            "8ce577fe7a9e5706a65f042bf70fe98094f38634b66c38f162676be53c17e2c2"
        );
    }
}
