//! A gateway's JSON payment: an accepted one becomes a pacs.008 that has its amount and survives XML.
#![no_main]

#[allow(dead_code, reason = "responses are not fuzzed")]
#[path = "../../crates/gateway/src/http_error.rs"]
mod http_error;
#[allow(dead_code, reason = "responses are not fuzzed")]
#[path = "../../crates/gateway/src/json.rs"]
mod json;

use delmora_iso20022::Message;
use serde_json::Value;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(message) = json::parse_payment(input, "DLMR:0") else {
        return;
    };
    let ([transaction], None) = (&message.transactions[..], &message.rejection) else {
        return assert!(message.rejection.is_some());
    };
    let xml = message.extract_document(0).write_xml();
    let delivered = Message::parse_bytes(xml.as_bytes()).unwrap();
    assert_eq!(delivered.rejection, None, "{xml}");
    assert!(message.has_same_values(0, &delivered), "{xml}");
    assert_eq!(message.get_identifiers(0), delivered.get_identifiers(0));
    let [own, others] = [&message, &delivered].map(|message| {
        let first = &message.transactions[0];
        (
            first.settlement_date,
            &first.debtor_agent.ids,
            &first.creditor_agent.ids,
        )
    });
    assert_eq!(own, others);
    assert_eq!(delivered.transactions[0].reference, transaction.reference);
    assert_eq!(delivered.transactions[0].amount, transaction.amount);

    let request: Value = serde_json::from_slice(input).unwrap_or_default();
    let count = &request["amount_minor"];
    let expected_minor = count.as_u64().or_else(|| count.as_str()?.parse().ok());
    if let (Some(amount), Some(expected_minor)) = (&transaction.amount, expected_minor) {
        assert_eq!(amount.amount_minor, expected_minor);
    }
});
