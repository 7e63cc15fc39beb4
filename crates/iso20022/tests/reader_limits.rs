//! The limits of the reader.

use delmora_iso20022::{Document, Message, encode_document};

const SIMPLE: &str = include_str!("../../../examples/gateway/pacs.008.xml");
const REMITTANCE: &str = "<Ustrd>Invoice 2026-0042, flour &amp; yeast</Ustrd>";

#[test]
fn a_full_batch_with_structured_remittance_is_read() {
    let invoice = "<Strd><RfrdDocInf><Nb>1</Nb><RltdDt>2027-01-01</RltdDt></RfrdDocInf></Strd>";
    let xml = SIMPLE
        .replace(REMITTANCE, &invoice.repeat(28))
        .replace("<NbOfTxs>1<", "<NbOfTxs>10000<");
    let transaction =
        &xml[xml.find("<CdtTrfTxInf>").unwrap()..xml.find("</FIToFICstmrCdtTrf>").unwrap()];
    let xml = xml.replace(transaction, &transaction.repeat(10_000));
    assert!(
        (30_000_000..32_000_000).contains(&xml.len()),
        "{}",
        xml.len()
    );
    assert_eq!(
        Message::parse_bytes(xml.as_bytes()).unwrap().rejection,
        None
    );
}

#[test]
fn an_error_names_the_limit() {
    let repeat_children =
        |child: &str, count| format!("<b>{}</b>", child.repeat(50_000)).repeat(count);
    for (content, expected) in [
        (
            format!("<{}/>", "a".repeat(257)),
            "a name has more than 256 bytes",
        ),
        ("<a/>".repeat(50_001), "more than 50000 children"),
        (repeat_children("<a/>", 40), "more than 2000000 elements"),
        (repeat_children("<x:a/>", 6), "more than 2000000 elements"),
    ] {
        let xml = format!(r#"<r xmlns:x="{}">{content}</r>"#, "n".repeat(256));
        let error = Document::parse_bytes(xml.as_bytes()).unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}

#[test]
fn the_envelope_of_iso_is_read() {
    let document = SIMPLE.split_once("?>").unwrap().1;
    for version in [1, 2] {
        let xml = format!(
            r#"<BizMsgEnvlp xmlns="urn:iso:std:iso:20022:tech:xsd:nvlp.001.001.0{version}"><Doc>{document}</Doc></BizMsgEnvlp>"#
        );
        assert_eq!(
            Document::parse_bytes(xml.as_bytes()),
            Document::parse_bytes(SIMPLE.as_bytes())
        );
    }
}

#[test]
#[should_panic = "KB646"]
fn a_transaction_holds_1_120_chinese_characters() {
    let line = String::from_iter(('\u{4e00}'..).take(139));
    let lines = String::from_iter((0..8).map(|index| format!("<Ustrd>{index}{line}</Ustrd>")));
    let document = Document::parse_bytes(SIMPLE.replace(REMITTANCE, &lines).as_bytes()).unwrap();
    encode_document(&document, &[], 3_050).expect("KB646");
}
