//! Another member's compact details: what they decode to is bounded, and gives well-formed output.
//! Each input is read as details, and as their supplementary data.
//!
//! With `DETAILS_OUTPUT_DIRECTORY`, it stores each document and camt.054 there, for a schema validator.
#![no_main]

use std::sync::LazyLock;

use delmora_iso20022::cash_report::{Entry, ReportKind, Section};
use delmora_iso20022::{Amount, Document, Message, Settlement, decode_document, encode_document};

const MAX_DETAILS_BYTES: usize = 3_050;
const MAX_OUTPUT_BYTES: usize = 400_000;
const PLACEHOLDER: &str = r#"<a xmlns="urn:x"></a>"#;

/// Details with the first known value in each of ten envelopes.
static TEMPLATE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let supplements = format!("<SplmtryData><Envlp>{PLACEHOLDER}</Envlp></SplmtryData>").repeat(10);
    let xml = include_str!("../../examples/gateway/pacs.008.xml")
        .replace("</RmtInf>", &format!("</RmtInf>{supplements}"));
    let document = Document::parse_bytes(xml.as_bytes()).unwrap();
    encode_document(&document, &[PLACEHOLDER], MAX_DETAILS_BYTES).unwrap()
});

fn write_notification(message: &Message) -> String {
    let settlement = Settlement {
        id: uuid::Uuid::nil(),
        slot: 1,
        time: jiff::Timestamp::UNIX_EPOCH,
        amount: Amount {
            amount_minor: 1,
            currency: "EUR".into(),
        },
    };
    let entry = Entry {
        statement_number: 1,
        is_credit: true,
        settlement: &settlement,
        agent_ids: ["BANKZZ00XXX", "DLMR:1"],
        message: Some(message),
    };
    let section = Section {
        id: "1",
        member: 1,
        currency: None,
    };
    let (kind, mut xml) = (ReportKind::Notification, String::new());
    kind.write_start(&mut xml);
    kind.write_section_start(&section, &mut xml);
    entry.write_xml(&mut xml);
    kind.write_section_end(None, &mut xml);
    kind.write_end(&mut xml);
    xml
}

fn check_details(bytes: &[u8], known_values: &[&str]) {
    let Some(Ok(message)) = decode_document(bytes, known_values).map(Message::from_document) else {
        return;
    };
    if message.rejection.is_some() || message.transactions.len() != 1 {
        return;
    }
    let document = message.get_document();
    if let Ok(reparsed) = Message::parse_bytes(document.write_xml().as_bytes())
        && reparsed.rejection.is_none()
        && let Some(bytes) = encode_document(reparsed.get_document(), known_values, 4_096)
    {
        assert_eq!(
            decode_document(&bytes, known_values).as_ref(),
            Some(reparsed.get_document())
        );
    }
    for (name, xml) in [
        (document.get_definition(), document.write_portable_xml()),
        ("camt.054.001.08", write_notification(&message)),
    ] {
        assert!(xml.len() <= MAX_OUTPUT_BYTES, "{} bytes", xml.len());
        match Message::parse_bytes(xml.as_bytes()) {
            Ok(message) => assert_eq!(message.rejection, None, "{xml}"),
            // Details may exceed the limits of a bank's message.
            Err(error) => assert!(
                ["the message is \"camt", "more than", "deeper than"]
                    .iter()
                    .any(|cause| error.0.contains(cause)),
                "{error}: {xml}"
            ),
        }
        if let Ok(directory) = std::env::var("DETAILS_OUTPUT_DIRECTORY") {
            std::fs::write(
                format!("{directory}/{name}-{}.xml", uuid::Uuid::now_v7()),
                xml,
            )
            .unwrap();
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if input.len() <= MAX_DETAILS_BYTES {
        check_details(input, &[]);
    }
    if let Ok(content) = str::from_utf8(input) {
        check_details(&TEMPLATE, &[content]);
    }
});
