//! What each transaction takes from its message, and valid values outside the usual spellings.

use std::time::{Duration, Instant};

use delmora_iso20022::{Message, StatusReport};

const SIMPLE: &str = include_str!("../../../examples/gateway/pacs.008.xml");

fn parse_batch(body_name: &str, header: &str) -> Message {
    let transactions = "<CdtTrfTxInf/>".repeat(Message::MAX_TRANSACTION_COUNT);
    let xml = format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><{body_name}><GrpHdr>{header}</GrpHdr>{transactions}</{body_name}></Document>"#
    );
    Message::parse_bytes(xml.as_bytes()).unwrap()
}

#[test]
fn a_transaction_copies_a_bounded_part_of_its_header() {
    let agent = format!(
        "<InstgAgt><FinInstnId><ClrSysMmbId><MmbId>{}</MmbId></ClrSysMmbId></FinInstnId></InstgAgt>",
        "é".repeat(3_000)
    );
    let message = parse_batch(&"x".repeat(60), &agent);
    let transaction = &message.transactions[0];
    assert!(transaction.debtor_agent.ids[0].len() < 200);
    assert!(transaction.path.len() < 70, "{}", transaction.path);
}

/// A search for each transaction makes 2 billion comparisons.
#[test]
fn a_header_is_searched_once() {
    let children = "<InstgAgx/>".repeat(50_000);
    let measure_duration = |header: &str| {
        let started_at = Instant::now();
        StatusReport::new(&parse_batch("FIToFICstmrCdtTrf", header));
        started_at.elapsed()
    };
    let nested = measure_duration(&format!("<MsgId>{children}</MsgId>"));
    assert!(measure_duration(&children) < 10 * nested + Duration::from_secs(1));
}

#[test]
fn a_valid_value_is_respelled_for_every_gateway() {
    for (name, text, expected) in [
        ("InstdAmt", "-0.0", "0"),
        ("XchgRate", "0000000000000000000001.5000", "1.5"),
        (
            "AccptncDtTm",
            " 2026-01-05T10:00:00Z\n",
            "2026-01-05T10:00:00Z",
        ),
        (
            "AccptncDtTm",
            "2026-01-05T24:00:00.000Z",
            "2026-01-05T24:00:00Z",
        ),
        (
            "AccptncDtTm",
            "2026-01-05T10:00:00.1234567890123+01:00",
            "2026-01-05T10:00:00.123456789012+01:00",
        ),
    ] {
        let parse_with = |text| {
            let xml = SIMPLE.replace("<ChrgBr>", &format!("<{name}>{text}</{name}><ChrgBr>"));
            let xml = xml.replace("<InstdAmt>", r#"<InstdAmt Ccy="EUR">"#);
            Message::parse_bytes(xml.as_bytes()).unwrap()
        };
        assert_eq!(parse_with(text).rejection, None, "{text}");
        assert_eq!(parse_with(text), parse_with(expected));
    }
}

#[test]
fn kb553_mixed_content_is_accepted() {
    let data = r#"<SplmtryData><Envlp><a xmlns="urn:example">text<b/></a></Envlp></SplmtryData>"#;
    let xml = SIMPLE.replace("</CdtTrfTxInf>", &format!("{data}</CdtTrfTxInf>"));
    assert_eq!(
        Message::parse_bytes(xml.as_bytes()).unwrap().rejection,
        None
    );
}

#[test]
#[should_panic = "expected one of"]
fn kb553_version_12_of_a_return_is_accepted() {
    let xml = include_str!("samples/pacs.004.xml").replace("004.001.10", "004.001.12");
    Message::parse_bytes(xml.as_bytes()).unwrap();
}
