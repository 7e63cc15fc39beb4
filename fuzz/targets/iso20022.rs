//! A bank's XML message.
#![no_main]

use delmora_iso20022::{
    Message, Reason, ReasonCode, Status, StatusReport, decode_document, encode_document,
};

fn parse_valid(xml: &str) -> Message {
    let message = Message::parse_bytes(xml.as_bytes()).unwrap();
    assert_eq!(message.rejection, None, "{xml}");
    message
}

/// Escapes can take a namespace beyond its limit. Such a transaction has no compact form, and is never paid.
fn parse_transaction(message: &Message, index: usize) -> Option<Message> {
    let document = message.extract_document(index);
    let xml = document.write_xml();
    let is_refused = Message::parse_bytes(xml.as_bytes())
        .is_err_and(|error| error.0.contains("a namespace has more than"))
        && encode_document(&document, &[], 4_096).is_none();
    (!is_refused).then(|| parse_valid(&xml))
}

fn check_message(message: Message) {
    let get_status = |rejection: Option<Reason>| {
        rejection.map_or(
            Status::Pending(Reason::new(ReasonCode::Narrative, "open")),
            Status::Rejected,
        )
    };
    let statuses = message
        .transactions
        .iter()
        .map(|transaction| get_status(transaction.rejection.clone()));
    let report = StatusReport::new(&message).write_xml(&Vec::from_iter(statuses));
    if message.get_kind().is_payment() || message.rejection.is_none() {
        assert_eq!(
            parse_valid(&report).transactions.len(),
            message.transactions.len()
        );
    }
    if !message.get_kind().is_payment() || message.rejection.is_some() {
        return;
    }
    for index in 0..message.transactions.len() {
        if let Some(extracted) = parse_transaction(&message, index)
            && let Some(bytes) = encode_document(extracted.get_document(), &[], 4_096)
        {
            assert_eq!(
                decode_document(&bytes, &[]).as_ref(),
                Some(extracted.get_document())
            );
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(message) = Message::parse_bytes(input) {
        if message.get_kind().is_payment()
            && message.rejection.is_none()
            && let Some(paid) = parse_transaction(&message, 0)
        {
            assert!(message.has_same_values(0, &paid));
            assert_eq!(message.get_identifiers(0), paid.get_identifiers(0));
            let [own, others] = [&message, &paid].map(|message| {
                let first = &message.transactions[0];
                (
                    first.settlement_date,
                    &first.debtor_agent.ids,
                    &first.creditor_agent.ids,
                )
            });
            assert_eq!(own, others);
        }
        check_message(message);
    }
});
