//! Runs the [claims](super::candidate) of racing gateways against a model of the ledger.
//!
//! A seed chooses the payments, their forms and messages, and the order of all events. So transfers take effect in any
//! order, within and across blocks, and results and lookups are late by any time.

use std::collections::{BTreeMap, HashMap};
use std::panic::RefUnwindSafe;
use std::sync::LazyLock;

use delmora_iso20022::{Message, Reason, ReasonCode, Status};
use delmora_types::dealer::deal_network;
use delmora_types::{
    Configuration, IdKind, Marker, MemberId, Parameters, Slot, TransferBody, TransferKey,
};
use jiff::civil::{Date, date};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::candidate::{
    Candidate, ComparedPayment, Decision, MAX_ALIAS_COUNT, Requests, report_possible_resend,
};
use super::claim_rounds::{ClaimRounds, Round};
use super::claims::{ClaimClock, ClaimContext, ClaimMarker, Claimant, Id, Sequence};
use super::comparison::{Comparison, compare_payment};
use super::ledger_view::{ClaimOutcome, PaymentOutcome};
use crate::details::get_amount;
use crate::directory::Directory;
use crate::instruction::{convert_date, derive_id};
use crate::statuses::{build_settlement, describe_limit_exceeded, report_pending};

const HOUR_MS: u64 = 3_600_000;
const DATES: [Date; 2] = [date(2026, 1, 6), date(2026, 1, 5)];
/// It stands for `PDNG`.
const OPEN_CODE: ReasonCode = ReasonCode::Narrative;
const GATEWAY_COUNT: usize = 3;
const SEED_COUNT: u64 = 3_000;
const MAX_EVENT_COUNT: usize = 1_000_000;

static DIRECTORY: LazyLock<Directory> = LazyLock::new(|| {
    let network = deal_network(1, Parameters::new(0), &[("region", "host:1")], 2).unwrap();
    Directory::new(Configuration::clone(&network.genesis))
});

/// A payment whose forms the gateway promises to recognize.
#[derive(Clone, Debug)]
struct Payment {
    is_return: bool,
    /// The number in its `TxId` or `RtrId`.
    reference: usize,
    /// The number in its UETR. The returns of one payment share it.
    uetr: usize,
    /// The probability that a form states the UETR.
    uetr_rate: f64,
    has_transaction_id: bool,
    can_change_date: bool,
    amount_minor: u64,
    original_amount_minor: u64,
    is_over_cap: bool,
    /// The number in its `PmtTpInf`, which no claim covers.
    service_level: Option<usize>,
}

fn wrap_text(name: &str, text: Option<String>) -> String {
    text.map_or(String::new(), |text| format!("<{name}>{text}</{name}>"))
}

impl Payment {
    fn write_form(&self, generator: &mut StdRng) -> String {
        let uetr = (generator.random_bool(self.uetr_rate))
            .then(|| format!("00000000-0000-4000-8000-{:012}", self.uetr));
        let reference = format!(
            "{}{}",
            "0".repeat(generator.random_range(0..3)),
            self.reference
        );
        let date = DATES[usize::from(self.can_change_date && generator.random())];
        let write_agent = |name, member| {
            format!("<{name}><FinInstnId><BICFI>BANKZZ0{member}</BICFI></FinInstnId></{name}>")
        };
        let write_amount =
            |name, amount_minor: u64| format!(r#"<{name} Ccy="JPY">{amount_minor}</{name}>"#);
        let (name, parts) = match self.is_return {
            true => (
                "TxInf",
                vec![
                    wrap_text("RtrId", Some(reference)),
                    wrap_text(
                        "OrgnlTxId",
                        self.has_transaction_id.then(|| format!("T{}", self.uetr)),
                    ),
                    wrap_text("OrgnlUETR", uetr),
                    write_amount("OrgnlIntrBkSttlmAmt", self.original_amount_minor),
                    write_amount("RtrdIntrBkSttlmAmt", self.amount_minor),
                    format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt>"),
                    write_agent("InstgAgt", 0) + &write_agent("InstdAgt", 1),
                ],
            ),
            false => (
                "CdtTrfTxInf",
                vec![
                    "<PmtId><EndToEndId>NOTPROVIDED</EndToEndId>".into(),
                    wrap_text("TxId", self.has_transaction_id.then_some(reference)),
                    wrap_text("UETR", uetr) + "</PmtId>",
                    wrap_text(
                        "PmtTpInf",
                        (self.service_level)
                            .map(|level| format!("<SvcLvl><Prtry>{level}</Prtry></SvcLvl>")),
                    ),
                    write_amount("IntrBkSttlmAmt", self.amount_minor),
                    format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr><Dbtr/>"),
                    write_agent("DbtrAgt", 0) + &write_agent("CdtrAgt", 1) + "<Cdtr/>",
                ],
            ),
        };
        wrap_text(name, Some(parts.concat()))
    }
}

fn build_message(is_return: bool, forms: &[String]) -> Message {
    let (definition, body) = match is_return {
        true => ("pacs.004.001.10", "PmtRtr"),
        false => ("pacs.008.001.08", "FIToFICstmrCdtTrf"),
    };
    let xml = format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}"><{body}><GrpHdr><MsgId>1</MsgId><CreDtTm>2026-01-06T00:00:00Z</CreDtTm><NbOfTxs>{}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>{}</{body}></Document>"#,
        forms.len(),
        forms.concat()
    );
    let message = Message::parse_bytes(xml.as_bytes()).unwrap();
    assert!(
        message
            .transactions
            .iter()
            .all(|transaction| transaction.rejection.is_none())
    );
    message
}

/// Returns a few credit transfers, some of which differ only in their UETRs, or the partial returns of one payment.
fn generate_payments(generator: &mut StdRng) -> Vec<Payment> {
    let (is_return, has_transaction_id) = (generator.random_bool(0.6), generator.random_bool(0.7));
    let may_lack_uetr = has_transaction_id && generator.random();
    let (are_similar, original_amount_minor) = (
        generator.random_bool(0.3),
        *[4, 100].choose(generator).unwrap(),
    );
    Vec::from_iter((1..=generator.random_range(1..5)).map(|number| {
        let is_similar = are_similar && !is_return && !may_lack_uetr;
        Payment {
            is_return,
            reference: if is_similar { 1 } else { number },
            uetr: if is_return { 1 } else { number },
            uetr_rate: if may_lack_uetr { 0.5 } else { 1.0 },
            has_transaction_id,
            can_change_date: !may_lack_uetr && generator.random(),
            amount_minor: if is_similar {
                1
            } else {
                generator.random_range(1..4)
            },
            original_amount_minor,
            is_over_cap: false,
            service_level: None,
        }
    }))
}

/// A request and a transaction of its message.
type FormIndex = (usize, usize);

/// What has used an id.
#[derive(Clone, Copy, Debug)]
enum IdUse {
    Marker(Claimant),
    Payment(FormIndex),
    LimitExceeded,
    Cancellation,
    /// The range of a dated id has ended.
    Expiry,
}

struct Request {
    gateway: usize,
    message: Message,
    forms: Vec<String>,
    /// The payment of each transaction.
    payments: Vec<usize>,
    rounds: ClaimRounds,
    /// The markers of the present round that have no result yet.
    open_markers: Vec<(Id, ClaimMarker)>,
    /// The lookups of the present round.
    lookups: Option<Requests>,
    /// Whether the present round has no markers.
    is_only_waiting: bool,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    StartRound(usize),
    LookUp(usize),
    /// A transfer takes effect, unless its id is used.
    Execute(Id, IdUse),
    /// A gateway gets the result of a marker.
    Answer(usize, Id),
}

/// What can go wrong in a run.
#[derive(Clone, Copy, Debug, Default)]
struct Faults {
    /// Lookups are outdated, and submissions fail although they can still take effect.
    has_errors: bool,
    has_crashes: bool,
    has_cancellations: bool,
    has_caps: bool,
}

struct Model {
    generator: StdRng,
    faults: Faults,
    payments: Vec<Payment>,
    is_dated: bool,
    start_ms: u64,
    /// The clock of a request is up to this much later.
    max_delay_ms: u64,
    ledger: HashMap<Id, IdUse>,
    slots: HashMap<Id, Slot>,
    requests: Vec<Request>,
    events: Vec<Event>,
    /// The requests whose lookups learn nothing until the ledger changes.
    waiting: Vec<(usize, Requests)>,
    /// The payment of each marker that a gateway has open.
    open_claims: HashMap<(usize, Id), Id>,
    /// The most predecessors that one round has looked up.
    max_predecessor_count: usize,
    /// The id that decides each transaction, and the reason if it submitted a cancellation.
    decisions: BTreeMap<FormIndex, (Id, Option<Reason>)>,
}

fn build_key(id: Id) -> TransferKey {
    let debtor_member = MemberId(0);
    TransferKey { debtor_member, id }
}

fn build_body(message: &Message, index: usize, id: Id) -> TransferBody {
    let amount = message.transactions[index].amount.clone().unwrap();
    TransferBody {
        id,
        amount_minor: amount.amount_minor,
        currency: amount.currency,
        ..TransferBody::default()
    }
}

impl Model {
    fn new(seed: u64, faults: Faults) -> Self {
        let mut generator = StdRng::seed_from_u64(seed);
        let mut payments = generate_payments(&mut generator);
        for payment in &mut payments {
            payment.is_over_cap = faults.has_caps && generator.random_bool(0.3);
        }
        Self {
            is_dated: generator.random(),
            start_ms: convert_date(DATES[0]) + generator.random_range(0..72 * HOUR_MS),
            max_delay_ms: 8 * HOUR_MS,
            generator,
            faults,
            payments,
            ledger: HashMap::new(),
            slots: HashMap::new(),
            requests: Vec::new(),
            events: Vec::new(),
            waiting: Vec::new(),
            open_claims: HashMap::new(),
            max_predecessor_count: 0,
            decisions: BTreeMap::new(),
        }
    }

    fn write_form(&mut self, payment: usize, has_uetr: bool) -> String {
        let payment = Payment {
            uetr_rate: f64::from(has_uetr),
            ..self.payments[payment].clone()
        };
        payment.write_form(&mut self.generator)
    }

    /// Sends one form of each of `payments` to `gateway`.
    fn add_request(&mut self, gateway: usize, payments: Vec<usize>, is_cancellation: bool) {
        let forms = Vec::from_iter(
            (payments.iter())
                .map(|payment| self.payments[*payment].write_form(&mut self.generator)),
        );
        self.send_forms(gateway, (payments, forms), is_cancellation);
    }

    /// Sends each form that has had ACSC again, all in one message.
    fn replay_forms(&mut self) {
        let mut forms = BTreeMap::new();
        for ((number, index), decision) in &self.decisions {
            let request = &self.requests[*number];
            if self.get_status(decision).is_ok() {
                let id = derive_id(&request.message.transactions[*index], |_| self.is_dated);
                forms.insert(
                    id,
                    (request.payments[*index], request.forms[*index].clone()),
                );
            }
        }
        if !forms.is_empty() {
            self.send_forms(0, forms.into_values().unzip(), false);
        }
    }

    /// Sends `form` of `payment` when no other request is open, and returns its status.
    fn decide_form(
        &mut self,
        payment: usize,
        form: &str,
        is_cancellation: bool,
    ) -> Result<usize, ReasonCode> {
        // A crash leaves it undecided.
        loop {
            let gateway = self.generator.random_range(0..GATEWAY_COUNT);
            self.send_forms(gateway, (vec![payment], vec![form.into()]), is_cancellation);
            self.run_events(0);
            if let Some(decision) = self.decisions.get(&(self.requests.len() - 1, 0)) {
                return self.get_status(decision);
            }
        }
    }

    /// Sends each form that has had ACSC again, by itself and after all claims have expired. It keeps its ACSC.
    fn replay_forms_later(&mut self) {
        let mut forms = BTreeMap::new();
        for ((number, index), decision) in &self.decisions {
            let request = &self.requests[*number];
            if self.get_status(decision) == Ok(request.payments[*index]) {
                forms.insert(request.forms[*index].clone(), request.payments[*index]);
            }
        }
        for (form, payment) in forms {
            self.start_ms += 100 * HOUR_MS;
            let is_cancellation = self.generator.random_bool(0.3);
            assert_eq!(
                self.decide_form(payment, &form, is_cancellation),
                Ok(payment),
                "{form}"
            );
        }
    }

    fn send_forms(
        &mut self,
        gateway: usize,
        (payments, forms): (Vec<usize>, Vec<String>),
        is_cancellation: bool,
    ) {
        let message = build_message(self.payments[0].is_return, &forms);
        // So the epochs of two requests can differ.
        let clock = ClaimClock {
            now_ms: self.start_ms + self.generator.random_range(0..self.max_delay_ms.max(1)),
            window_ms: 72 * HOUR_MS,
        };
        let build_candidate = |index| {
            let context = ClaimContext {
                clock,
                id: derive_id(&message.transactions[index], |_| self.is_dated).unwrap(),
                is_dated: self.is_dated,
                has_dated_ids: self.is_dated,
                creditor_member: Some(MemberId(1)),
            };
            let action = match is_cancellation {
                true => Err(Reason::new(ReasonCode::Cancelled, "on request")),
                false => Ok(build_body(&message, index, context.id)),
            };
            Candidate::new(&message, index, context, action)
        };
        self.events.push(Event::StartRound(self.requests.len()));
        self.requests.push(Request {
            gateway,
            rounds: ClaimRounds::new(Vec::from_iter((0..forms.len()).map(build_candidate))),
            message,
            forms,
            payments,
            open_markers: Vec::new(),
            lookups: None,
            is_only_waiting: false,
        });
    }

    fn add_random_request(&mut self) {
        let mut payments = Vec::from_iter(0..self.payments.len());
        payments.shuffle(&mut self.generator);
        payments.truncate(self.generator.random_range(1..=payments.len()));
        let is_cancellation = self.faults.has_cancellations && self.generator.random_bool(0.3);
        let gateway = self.generator.random_range(0..GATEWAY_COUNT);
        self.add_request(gateway, payments, is_cancellation);
    }

    fn has_error(&mut self) -> bool {
        self.faults.has_errors && self.generator.random_bool(0.2)
    }

    /// `PDNG` needs an id without a free alias, or one that was used before `payment` was paid under another.
    fn check_open_status(&self, id: Id, payment: usize, status: &Status) {
        if (self.find_marker(&Sequence::for_alias(id), MAX_ALIAS_COUNT - 1)).is_some() {
            return;
        }
        let is_payment = |(_, id_use): &(&Id, &IdUse)| matches!(id_use, IdUse::Payment((number, index)) if self.requests[*number].payments[*index] == payment);
        let (paid_id, _) =
            (self.ledger.iter().find(is_payment)).expect("PDNG for an unpaid payment");
        assert_eq!(*status, report_possible_resend(*paid_id));
        assert!(
            self.slots
                .get(&id)
                .is_some_and(|slot| *slot < self.slots[paid_id]),
            "PDNG for a free id"
        );
    }

    fn apply_decision(&mut self, form: FormIndex, candidate: Candidate, decision: Decision) {
        let (id, payment) = (candidate.id, self.requests[form.0].payments[form.1]);
        let (id, reason) = match decision {
            Decision::UseId(rejection) => {
                let reason = candidate.action.err().or(rejection);
                let id_use = match reason {
                    Some(_) => IdUse::Cancellation,
                    None if self.payments[payment].is_over_cap => IdUse::LimitExceeded,
                    None => IdUse::Payment(form),
                };
                self.events.push(Event::Execute(id, id_use));
                (id, reason)
            }
            Decision::Resend { paid_id, .. } => {
                if build_key(id).get_kind() == IdKind::Dated {
                    let alias = IdUse::Marker(Claimant::from_id(paid_id));
                    self.events.push(Event::Execute(id, alias));
                }
                (paid_id, None)
            }
            Decision::Uncompared(status) => {
                self.check_open_status(id, payment, &status);
                (id, Some(Reason::new(OPEN_CODE, "it may be a resend")))
            }
        };
        self.decisions.insert(form, (id, reason));
    }

    fn start_round(&mut self, number: usize) {
        let request = &mut self.requests[number];
        if request.rounds.candidates.is_empty() {
            return;
        }
        let mut requests = match request.rounds.plan_round() {
            Round::Blocked(requests) => *requests,
            Round::Decided(decided) => {
                for (candidate, decision) in decided {
                    self.apply_decision((number, candidate.index), candidate, decision);
                }
                return self.events.push(Event::StartRound(number));
            }
        };
        for index in &requests.values_hashes {
            (request.rounds.view.values_hashes).insert(*index, request.message.hash_values(*index));
        }
        if !requests.values_hashes.is_empty() {
            return self.events.push(Event::StartRound(number));
        }
        request.rounds.submit_markers(&mut requests, |_, marker| {
            let body = marker.build_body(MemberId(0), &Parameters::new(0), 0);
            request.open_markers.push((body.id, marker));
            *(self.open_claims.entry((request.gateway, body.id))).or_insert_with(|| {
                let claimant = Claimant::from_payload(Marker::from_body(&body).unwrap()).unwrap();
                self.events
                    .push(Event::Execute(body.id, IdUse::Marker(claimant)));
                self.events.push(Event::Answer(request.gateway, body.id));
                marker.claimant.id
            })
        });
        let predecessors = requests
            .payment_lookups
            .values()
            .filter(|is_predecessor| **is_predecessor);
        self.max_predecessor_count = self.max_predecessor_count.max(predecessors.count());
        request.is_only_waiting = request.open_markers.is_empty();
        request.lookups = Some(requests);
        self.events.push(Event::LookUp(number));
    }

    fn answer_marker(&mut self, gateway: usize, id: Id) {
        let outcome = match (self.has_error(), self.ledger.get(&id)) {
            (true, _) => None,
            (false, Some(IdUse::Marker(claimant))) => {
                Some(ClaimOutcome::Won(*claimant, self.slots[&id]))
            }
            (false, _) => return self.events.push(Event::Answer(gateway, id)),
        };
        self.open_claims.remove(&(gateway, id));
        for (number, request) in self.requests.iter_mut().enumerate() {
            if request.gateway != gateway || request.open_markers.is_empty() {
                continue;
            }
            for (_, marker) in (request.open_markers).extract_if(.., |(open_id, _)| *open_id == id)
            {
                if let Some(outcome) = outcome {
                    (request.rounds.view).record_claim(marker.sequence, marker.number, outcome);
                }
            }
            if request.open_markers.is_empty() && request.lookups.is_none() {
                self.events.push(Event::StartRound(number));
            }
        }
    }

    fn find_marker(&self, sequence: &Sequence, number: usize) -> Option<ClaimOutcome> {
        let id = sequence.derive_marker_id(number);
        match self.ledger.get(&id)? {
            IdUse::Marker(claimant) => Some(ClaimOutcome::Won(*claimant, self.slots[&id])),
            _ => None,
        }
    }

    fn get_outcome(&self, id: Id) -> PaymentOutcome {
        match self.ledger.get(&id) {
            Some(IdUse::Payment((number, index))) => PaymentOutcome::Paid(
                (&get_amount(&build_body(&self.requests[*number].message, *index, id))).into(),
            ),
            Some(IdUse::Marker(_)) => PaymentOutcome::Unusable,
            Some(IdUse::Expiry) => PaymentOutcome::Expired,
            Some(id_use) => PaymentOutcome::Rejected {
                slot: self.slots[&id],
                is_over_limit: matches!(id_use, IdUse::LimitExceeded),
            },
            None => PaymentOutcome::Open,
        }
    }

    fn compare_forms(&self, own: FormIndex, paid: FormIndex, id: Id) -> ComparedPayment {
        let [message, paid_message] = [own, paid].map(|(number, _)| &self.requests[number].message);
        let body = build_body(paid_message, paid.1, id);
        let details =
            Message::from_document(paid_message.extract_document(paid.1).into_owned()).unwrap();
        let comparison = compare_payment(
            &DIRECTORY,
            (message, own.1),
            (&body, self.start_ms),
            Ok(details),
        );
        let status = match &comparison {
            Comparison::Equal => Status::Settled(build_settlement(&body, 1, self.start_ms)),
            Comparison::Different { .. } => {
                Status::Rejected(Reason::new(ReasonCode::Duplication, "other content"))
            }
            Comparison::Unknown(cause) => report_pending(cause),
        };
        ComparedPayment {
            id,
            slot: self.slots[&id],
            comparison,
            status,
        }
    }

    fn look_up_ids(&mut self, number: usize) {
        let Some(requests) = self.requests[number].lookups.take() else {
            return;
        };
        let (outcome_count, mut is_idle) = (self.requests[number].rounds.view.outcome_count, true);
        for (sequence, marker_number) in &requests.marker_lookups {
            if let Some(outcome) = self.find_marker(sequence, *marker_number) {
                match self.has_error() {
                    true => is_idle = false,
                    false => (self.requests[number].rounds.view).record_claim(
                        *sequence,
                        *marker_number,
                        outcome,
                    ),
                }
            }
        }
        // This lookup can fail, but is never outdated.
        for (id, marker_number) in &requests.alias_lookups {
            let outcome = self.find_marker(&Sequence::for_alias(*id), *marker_number);
            match self.has_error() {
                true => is_idle = false,
                false => {
                    (self.requests[number].rounds.view).record_alias((*id, *marker_number), outcome)
                }
            }
        }
        // One validator answers for all payments.
        let is_outdated = self.has_error();
        for id in requests.payment_lookups.keys() {
            let mut outcome = self.get_outcome(*id);
            if outcome != PaymentOutcome::Open && is_outdated {
                (outcome, is_idle) = (PaymentOutcome::Open, false);
            }
            let view = &mut self.requests[number].rounds.view;
            is_idle &= view.get_payment(id).is_some();
            view.record_payment(*id, outcome);
        }
        is_idle &= !is_outdated;
        for (position, id) in requests.comparisons.iter().filter(|_| !is_outdated) {
            if let Some(IdUse::Payment(paid)) = self.ledger.get(id) {
                let index = self.requests[number].rounds.candidates[*position].index;
                let compared = self.compare_forms((number, index), *paid, *id);
                (self.requests[number].rounds.candidates[*position].compared_payments)
                    .push(compared);
                is_idle = false;
            }
        }
        let request = &mut self.requests[number];
        if is_idle && request.is_only_waiting && request.rounds.view.outcome_count == outcome_count
        {
            self.waiting.push((number, requests));
        } else if request.open_markers.is_empty() {
            self.events.push(Event::StartRound(number));
        }
    }

    /// Ends the requests of `gateway`. Its transfers can still take effect.
    fn crash_gateway(&mut self, gateway: usize) {
        for request in (self.requests.iter_mut()).filter(|request| request.gateway == gateway) {
            request.rounds.candidates.clear();
            request.open_markers.clear();
            request.lookups = None;
        }
        (self.waiting).retain(|(number, _)| self.requests[*number].gateway != gateway);
        self.open_claims.retain(|(owner, _), _| *owner != gateway);
        self.events.retain(|event| match event {
            Event::Answer(owner, _) => *owner != gateway,
            Event::Execute(_, IdUse::Marker(_)) => self.generator.random(),
            _ => true,
        });
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::StartRound(number) => self.start_round(number),
            Event::LookUp(number) => self.look_up_ids(number),
            Event::Answer(gateway, id) => self.answer_marker(gateway, id),
            Event::Execute(id, id_use) => {
                self.ledger.entry(id).or_insert(id_use);
                (self.slots.entry(id)).or_insert(Slot(self.ledger.len() as u64));
                (self.events).extend(
                    self.waiting
                        .drain(..)
                        .map(|(number, _)| Event::StartRound(number)),
                );
            }
        }
    }

    /// Runs until each request has ended, and adds `request_count` on the way. Only a crash may need a timeout.
    fn run_events(&mut self, mut request_count: usize) {
        let arrival_rate = *[1.0, 0.2, 0.02].choose(&mut self.generator).unwrap();
        // It is a queue for most events, or else in any order.
        let fifo_rate = *[0.0, 0.8].choose(&mut self.generator).unwrap();
        for _ in 0..MAX_EVENT_COUNT {
            if request_count > 0
                && (self.events.is_empty() || self.generator.random_bool(arrival_rate))
            {
                request_count -= 1;
                self.add_random_request();
            } else if !self.events.is_empty() {
                if self.faults.has_crashes && self.generator.random_bool(0.01) {
                    let gateway = self.generator.random_range(0..GATEWAY_COUNT);
                    self.crash_gateway(gateway);
                    continue;
                }
                let index = match self.generator.random_bool(fifo_rate) {
                    true => 0,
                    false => self.generator.random_range(0..self.events.len()),
                };
                let event = self.events.remove(index);
                self.handle_event(event);
            } else if let Some((_, requests)) = self.waiting.choose(&mut self.generator) {
                assert!(self.faults.has_crashes, "the requests wait for each other");
                let late_ids = (requests.payment_lookups.iter())
                    .filter(|(_, is_predecessor)| **is_predecessor);
                (self.events)
                    .extend(late_ids.map(|(id, _)| Event::Execute(*id, IdUse::Cancellation)));
            } else {
                return;
            }
        }
        panic!("the requests have not ended after {MAX_EVENT_COUNT} events");
    }

    /// Returns the final status of a transaction: the payment that is paid, or a reason.
    fn get_status(&self, (id, reason): &(Id, Option<Reason>)) -> Result<usize, ReasonCode> {
        if reason
            .as_ref()
            .is_some_and(|reason| reason.code == OPEN_CODE)
        {
            return Err(OPEN_CODE);
        }
        match self.ledger[id] {
            IdUse::Payment((number, index)) => Ok(self.requests[number].payments[index]),
            IdUse::Marker(paid) => self.get_status(&(paid.id, None)),
            IdUse::Expiry => Err(ReasonCode::InvalidDate),
            IdUse::LimitExceeded => Err(describe_limit_exceeded().code),
            IdUse::Cancellation => Err(reason
                .as_ref()
                .map_or(ReasonCode::Cancelled, |reason| reason.code)),
        }
    }

    /// Returns how often each payment is paid.
    fn count_payments(&self) -> Vec<u64> {
        let mut paid_counts = vec![0; self.payments.len()];
        for id_use in self.ledger.values() {
            if let IdUse::Payment((number, index)) = id_use {
                paid_counts[self.requests[*number].payments[*index]] += 1;
            }
        }
        paid_counts
    }

    fn check_outcomes(&self) {
        let paid_counts = self.count_payments();
        assert!(
            paid_counts.iter().all(|count| *count <= 1),
            "paid twice: {paid_counts:?}"
        );
        let paid_minor: u64 = (self.payments.iter().zip(&paid_counts))
            .map(|(payment, count)| payment.amount_minor * count)
            .sum();
        let Payment {
            is_return,
            original_amount_minor,
            ..
        } = self.payments[0];
        assert!(
            !is_return || paid_minor <= original_amount_minor,
            "returned {paid_minor}"
        );
        let Faults {
            has_crashes,
            has_cancellations,
            ..
        } = self.faults;
        let mut form_statuses = HashMap::new();
        for ((number, index), decision) in &self.decisions {
            if self.get_status(decision) == Err(OPEN_CODE) && (has_crashes || has_cancellations) {
                continue;
            }
            let is_paid = self.get_status(decision).is_ok();
            let form = &self.requests[*number].forms[*index];
            assert_eq!(
                *form_statuses.entry(form).or_insert(is_paid),
                is_paid,
                "ACSC and RJCT for {form}"
            );
            let position = self.requests[*number].payments[*index];
            let payment = &self.payments[position];
            let has_no_room =
                is_return && paid_minor + payment.amount_minor > original_amount_minor;
            match self.get_status(decision) {
                Ok(paid_position) => {
                    assert_eq!(paid_position, position, "ACSC for another payment")
                }
                Err(_) if has_crashes || has_cancellations => {}
                Err(code) => {
                    assert_eq!(paid_counts[position], 0, "{code:?} for a paid payment");
                    match code {
                        ReasonCode::InsufficientFunds => assert!(payment.is_over_cap),
                        ReasonCode::Duplication => assert!(has_no_room, "AM05 within the limit"),
                        _ => panic!("{code:?} for a payment that nobody cancelled"),
                    }
                }
            }
        }
    }
}

fn check_seeds(faults: Faults, check_model: impl Fn(&mut Model) + RefUnwindSafe) {
    for seed in 0..SEED_COUNT {
        let result = std::panic::catch_unwind(|| check_model(&mut Model::new(seed, faults)));
        if let Err(cause) = result {
            println!("seed {seed} with {faults:?}");
            std::panic::resume_unwind(cause);
        }
    }
}

fn run_seeds(faults: Faults) {
    check_seeds(faults, |model| {
        model.run_events(6);
        model.run_events(2);
        model.check_outcomes();
        let paid_counts = model.count_payments();
        model.replay_forms();
        model.run_events(0);
        model.replay_forms_later();
        assert_eq!(model.count_payments(), paid_counts, "a replay has paid");
    });
}

/// Returns a credit transfer with the `TxId` 1, whose amount and UETR are `number`.
fn build_recurring_payment(number: usize) -> Payment {
    Payment {
        is_return: false,
        reference: 1,
        uetr: number,
        uetr_rate: 0.5,
        has_transaction_id: true,
        can_change_date: false,
        amount_minor: number as u64,
        original_amount_minor: 0,
        is_over_cap: false,
        service_level: None,
    }
}

#[test]
fn racing_forms_get_one_payment_and_one_status() {
    run_seeds(Faults::default());
}

#[test]
fn racing_forms_get_one_status_despite_errors_and_caps() {
    run_seeds(Faults {
        has_errors: true,
        has_caps: true,
        ..Faults::default()
    });
}

#[test]
fn racing_cancellations_need_no_timeout() {
    run_seeds(Faults {
        has_errors: true,
        has_cancellations: true,
        ..Faults::default()
    });
}

#[test]
fn crashes_pay_nothing_twice() {
    run_seeds(Faults {
        has_errors: true,
        has_crashes: true,
        has_cancellations: true,
        has_caps: true,
    });
}

/// A later payment reuses each reference, whose id may be paid or have an alias. Its forms share batches with resends.
#[test]
fn reused_references_pay_nothing_twice() {
    for seed in 0..SEED_COUNT {
        let mut model = Model::new(seed, Faults::default());
        model.payments = Vec::from_iter((1..3).map(build_recurring_payment));
        for _ in 0..2 {
            model.add_request(0, vec![0], false);
            model.run_events(0);
        }
        for gateway in 0..GATEWAY_COUNT {
            model.add_request(gateway, vec![1], false);
        }
        model.run_events(0);
        let forms =
            [(0, true), (1, false)].map(|(index, has_uetr)| model.write_form(index, has_uetr));
        model.send_forms(0, (vec![0, 1], forms.into()), false);
        model.run_events(0);
        let paid_counts = model.count_payments();
        assert!(
            paid_counts.iter().all(|count| *count <= 1),
            "seed {seed}: {paid_counts:?}"
        );
    }
}

/// KB1064 and KB836. Payments share a `TxId`, which the first may have used as its id. Each of the others is paid
/// under its UETR and then resent without it. The last comes only without a UETR.
#[test]
fn a_resend_is_never_rejected_whatever_else_has_its_reference() {
    check_seeds(Faults::default(), |model| {
        model.is_dated = false;
        model.payments = Vec::from_iter((1..=5).map(build_recurring_payment));
        model.payments[0].is_over_cap = model.generator.random();
        let is_id_used = model.generator.random_bool(0.7);
        if is_id_used {
            let (form, is_cancellation) = (model.write_form(0, false), model.generator.random());
            _ = model.decide_form(0, &form, is_cancellation);
        }
        let mut resends = Vec::new();
        for payment in 1..=model.generator.random_range(1..4) {
            let [paid, resend] = [true, false].map(|has_uetr| model.write_form(payment, has_uetr));
            assert_eq!(model.decide_form(payment, &paid, false), Ok(payment));
            let expected = if is_id_used {
                Err(OPEN_CODE)
            } else {
                Ok(payment)
            };
            assert_eq!(model.decide_form(payment, &resend, false), expected);
            resends.push((payment, resend, expected));
        }
        let form = model.write_form(4, false);
        assert_ne!(
            model.decide_form(4, &form, false),
            Ok(4),
            "other content is paid"
        );
        for _ in 0..2 {
            for (payment, form, expected) in &resends {
                assert_eq!(model.decide_form(*payment, form, false), *expected);
            }
            model.start_ms += 100 * HOUR_MS;
        }
        assert!(model.count_payments().iter().all(|count| *count <= 1));
    });
}

/// KB1064. The last resends find no free alias.
#[test]
fn a_resend_beyond_the_last_alias_is_later_open() {
    let mut model = Model::new(0, Faults::default());
    (model.is_dated, model.payments) =
        (false, Vec::from_iter((1..=6).map(build_recurring_payment)));
    for payment in 0..6 {
        for has_uetr in [true, false] {
            let form = model.write_form(payment, has_uetr);
            assert_eq!(model.decide_form(payment, &form, false), Ok(payment));
        }
    }
    model.start_ms += 100 * HOUR_MS;
    for (payment, expected) in [(3, Ok(3)), (5, Err(OPEN_CODE))] {
        let form = model.write_form(payment, false);
        assert_eq!(model.decide_form(payment, &form, false), expected);
    }
}

/// KB1077. A form without a UETR is rejected, by itself or for an earlier payment's use of its id. It is corrected by
/// adding a UETR, at once or days later, and replayed at any age.
#[test]
fn a_rejected_reference_is_never_confirmed_after_its_correction() {
    check_seeds(Faults::default(), |model| {
        model.is_dated = false;
        model.payments = Vec::from_iter((1..=2).map(build_recurring_payment));
        let [earlier, rejected, corrected] = [(0, false), (1, false), (1, true)]
            .map(|(payment, has_uetr)| model.write_form(payment, has_uetr));
        let is_id_used: bool = model.generator.random();
        if is_id_used {
            let is_cancellation = model.generator.random();
            _ = model.decide_form(0, &earlier, is_cancellation);
        }
        assert_ne!(model.decide_form(1, &rejected, !is_id_used), Ok(1));
        model.start_ms += [0, 70 * HOUR_MS].choose(&mut model.generator).unwrap();
        assert_eq!(model.decide_form(1, &corrected, false), Ok(1));
        for _ in 0..6 {
            assert_ne!(model.decide_form(1, &rejected, false), Ok(1));
            model.start_ms += 15 * HOUR_MS;
        }
    });
}

/// KB1076. The payments differ only in their UETRs, and some in their service levels.
#[test]
fn any_of_many_similar_payments_may_lose_its_uetr() {
    check_seeds(Faults::default(), |model| {
        model.payments = Vec::from_iter((0..8).map(|uetr| Payment {
            uetr,
            service_level: Some(model.generator.random_range(0..6)),
            ..build_recurring_payment(1)
        }));
        for payment in 0..8 {
            let form = model.write_form(payment, true);
            assert_eq!(model.decide_form(payment, &form, false), Ok(payment));
        }
        let payment = model.generator.random_range(0..8);
        let form = model.write_form(payment, false);
        assert!(model.decide_form(payment, &form, false).is_ok());
        assert_eq!(model.count_payments(), [1; 8]);
    });
}

/// KB1066. The forms have one UETR and two dates, the first of which has expired. `delay_ms` precedes the
/// correction, and the first replay.
fn check_expired_form(delay_ms: u64, has_transaction_id: bool) {
    check_seeds(Faults::default(), |model| {
        (model.is_dated, model.max_delay_ms) = (true, 0);
        model.payments = vec![build_recurring_payment(1)];
        model.payments[0].has_transaction_id = has_transaction_id;
        let corrected = model.write_form(0, true);
        let expired = corrected.replace(&DATES[0].to_string(), &DATES[1].to_string());
        let message = build_message(false, std::slice::from_ref(&expired));
        let id = derive_id(&message.transactions[0], |_| true).unwrap();
        model.ledger.insert(id, IdUse::Expiry);
        let is_resend = delay_ms == 0 && model.generator.random();
        if !is_resend {
            assert_eq!(
                model.decide_form(0, &expired, false),
                Err(ReasonCode::InvalidDate)
            );
        }
        model.start_ms += delay_ms;
        assert_eq!(model.decide_form(0, &corrected, false), Ok(0));
        model.start_ms += delay_ms;
        for _ in 0..8 {
            assert_eq!(
                model.decide_form(0, &expired, false).is_ok(),
                is_resend,
                "the status has changed"
            );
            model.start_ms += 4 * HOUR_MS;
        }
    });
}

#[test]
fn an_expired_form_keeps_its_status_while_the_epochs_advance() {
    check_expired_form(0, true);
    check_expired_form(0, false);
}

#[test]
#[should_panic = "the status has changed"]
fn an_expired_form_keeps_its_status_after_its_claims_have_expired() {
    // The claim of a reference would have expired with its date.
    check_expired_form(24 * HOUR_MS, false);
}

/// Returns a model with `return_count` returns of 1, all of one payment of `original_amount_minor`.
fn build_return_model(return_count: usize, original_amount_minor: u64) -> Model {
    let mut model = Model::new(0, Faults::default());
    model.payments = Vec::from_iter((0..return_count).map(|reference| Payment {
        is_return: true,
        reference,
        uetr: 1,
        uetr_rate: 1.0,
        has_transaction_id: true,
        can_change_date: false,
        amount_minor: 1,
        original_amount_minor,
        is_over_cap: false,
        service_level: None,
    }));
    model
}

/// KB1073. Each return read all earlier ones in every round.
#[test]
fn returns_beyond_their_limit_read_only_the_first_ones() {
    let mut model = build_return_model(300, 4);
    model.add_request(0, Vec::from_iter(0..300), false);
    model.run_events(0);
    model.check_outcomes();
    assert_eq!(model.count_payments().iter().sum::<u64>(), 4);
    assert!(
        model.max_predecessor_count <= 32,
        "{}",
        model.max_predecessor_count
    );
}

/// Returns the number of blocks in which one gateway pays `batches` of partial returns that arrive at once.
fn count_blocks(batches: Vec<Vec<usize>>) -> usize {
    let return_count = batches.iter().flatten().count();
    let mut model = build_return_model(return_count, return_count as u64);
    for payments in batches {
        model.add_request(0, payments, false);
    }
    let mut block_count = 0;
    while !model.events.is_empty() {
        let is_ready = |model: &Model, event: &Event| match event {
            Event::Execute(..) => false,
            Event::Answer(_, id) => model.ledger.contains_key(id),
            _ => true,
        };
        while let Some(index) = model
            .events
            .iter()
            .position(|event| is_ready(&model, event))
        {
            let event = model.events.remove(index);
            model.handle_event(event);
        }
        block_count += 1;
        let block = Vec::from_iter(
            (model.events).extract_if(.., |event| matches!(event, Event::Execute(..))),
        );
        block
            .into_iter()
            .for_each(|event| model.handle_event(event));
    }
    model.check_outcomes();
    assert_eq!(model.decisions.len(), return_count);
    assert_eq!(model.count_payments(), vec![1; return_count]);
    block_count
}

#[test]
fn many_partial_returns_take_few_blocks() {
    assert_eq!(count_blocks(vec![vec![0]]), 2);
    // Eight blocks are a payment timeout of 2 s.
    assert!(count_blocks(vec![Vec::from_iter(0..20)]) <= 8);
    assert!(count_blocks(vec![Vec::from_iter(0..200)]) <= 8);
    assert!(count_blocks(Vec::from_iter((0..100).map(|payment| vec![payment]))) <= 8);
}
