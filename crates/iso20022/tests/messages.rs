//! Reading, validation and the compact encoding.

use delmora_iso20022::{Message, ReasonCode, decode_document, encode_document};
use delmora_types::Hash;
use proptest::prelude::*;

const SIMPLE: &str = include_str!("../../../examples/gateway/pacs.008.xml");
const DETAILED: &str = include_str!("samples/detailed.pacs.008.xml");
const RETURN: &str = include_str!("samples/pacs.004.xml");
const NAMESPACE: &str = r#"xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08""#;

fn parse_valid(xml: impl AsRef<[u8]>) -> Message {
    let message = Message::parse_bytes(xml.as_ref()).unwrap();
    assert_eq!(message.rejection, None);
    message
}

fn encode_message(message: &Message) -> Vec<u8> {
    encode_document(message.get_document(), &["EUR"], 4_096).unwrap()
}

fn replace_once(xml: &str, old: &str, new: &str) -> String {
    assert!(xml.contains(old), "{old}");
    xml.replacen(old, new, 1)
}

#[test]
fn the_spelling_of_a_message_does_not_change_it() {
    let document = SIMPLE.split_once("?>").unwrap().1;
    let header = r#"<h:AppHdr xmlns:h="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><h:BizMsgIdr>1</h:BizMsgIdr></h:AppHdr>"#;
    let prefixed = document
        .replace('<', "<p:")
        .replace("<p:/", "</p:")
        .replace("xmlns=", "xmlns:p=");
    let bare = document.replace(NAMESPACE, "");
    let hint = r#"xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="a b""#;
    let utf_16 = format!("\u{feff}{}", SIMPLE.replace("UTF-8", "UTF-16"));
    for variant in [
        format!("\u{feff}{SIMPLE}").into_bytes(),
        utf_16.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        SIMPLE.replace('\n', "\r\n").into(),
        format!(r#"<Envelope xmlns="urn:example"><Body>{header}{prefixed}</Body></Envelope>"#)
            .into(),
        format!("<Envelope {NAMESPACE}>{header}{bare}</Envelope>").into(),
        prefixed.into(),
        replace_once(SIMPLE, NAMESPACE, &format!("{NAMESPACE} {hint}")).into(),
        replace_once(
            SIMPLE,
            "&amp; yeast",
            "<![CDATA[&]]><!-- note -->&#32;yeast",
        )
        .into(),
        replace_once(SIMPLE, ">12.50<", ">\n 12.50 <").into(),
    ] {
        assert_eq!(
            parse_valid(&variant),
            parse_valid(SIMPLE),
            "{}",
            String::from_utf8_lossy(&variant)
        );
    }
}

#[test]
fn every_version_of_a_payment_survives_both_encodings() {
    let credit_transfers =
        (8..=13).map(|version| SIMPLE.replace("001.08", &format!("001.{version:02}")));
    let returns =
        [10, 11, 13, 14].map(|version| RETURN.replace("004.001.10", &format!("004.001.{version}")));
    for xml in credit_transfers.chain(returns).chain([DETAILED.into()]) {
        let message = parse_valid(&xml);
        let decoded = decode_document(&encode_message(&message), &["EUR"]).unwrap();
        assert_eq!(&decoded, message.get_document());
        assert_eq!(parse_valid(decoded.write_xml()), message);
    }
}

/// Blocks keep these bytes for ever.
#[test]
fn the_compact_encoding_is_pinned() {
    let encoded = [SIMPLE, DETAILED, RETURN].map(|xml| encode_message(&parse_valid(xml)));
    assert_eq!(encoded.each_ref().map(Vec::len), [258, 437, 186]);
    assert_eq!(
        Hash::compute(&[&encoded.concat()]).to_string(),
        "4bd9c92d50496e7eb06da8ddd19f3b961f4e9519e5dcfbff83d7a9eb3a8f1f91"
    );
    assert_eq!(
        Hash::compute(&[include_bytes!("../src/grammar.txt")]).to_string(),
        "b71c1582b547befe1404aabd0905f7250ac1a614c1d83583e969f6ea95e53880",
        "the grammar may only gain messages"
    );
}

#[test]
fn a_rejection_names_its_element() {
    use ReasonCode::*;
    let total = r#"<TtlIntrBkSttlmAmt Ccy="USD">12.50</TtlIntrBkSttlmAmt><SttlmInf>"#;
    for (old, new, code, path) in [
        (
            "<NbOfTxs>1",
            "<NbOfTxs>2",
            InvalidTransactionCount,
            "GrpHdr/NbOfTxs",
        ),
        (
            "<SttlmInf>",
            "<CtrlSum>12.51</CtrlSum><SttlmInf>",
            InvalidControlSum,
            "GrpHdr/CtrlSum",
        ),
        (
            "<SttlmInf>",
            total,
            InvalidControlSum,
            "GrpHdr/TtlIntrBkSttlmAmt",
        ),
        (">12.50<", ">12.501<", InvalidAmount, "[1]/IntrBkSttlmAmt"),
        ("\"EUR\"", "\"JPY\"", InvalidAmount, "[1]/IntrBkSttlmAmt"),
        (
            ">12.50<",
            ">999999999999999999<",
            InvalidAmount,
            "[1]/IntrBkSttlmAmt",
        ),
        (">12.50<", ">0.00<", ZeroAmount, "[1]/IntrBkSttlmAmt"),
        (">12.50<", ">-12.50<", InvalidFormat, "[1]/IntrBkSttlmAmt"),
        (">12.50<", ">12,50<", InvalidFormat, "[1]/IntrBkSttlmAmt"),
        ("\"EUR\"", "\"HRK\"", InvalidCurrency, "[1]/IntrBkSttlmAmt"),
        (" Ccy=\"EUR\"", "", InvalidFormat, "[1]/IntrBkSttlmAmt"),
        (
            ">2026-01-05<",
            ">2026-02-30<",
            InvalidFormat,
            "[1]/IntrBkSttlmDt",
        ),
        ("<ChrgBr>SLEV</ChrgBr>", "", InvalidFormat, "[1]/ChrgBr"),
        ("<ChrgBr>", "<Other/><ChrgBr>", InvalidFormat, "[1]/Other"),
        (
            "<ChrgBr>",
            "<ChrgBr>SLEV</ChrgBr><ChrgBr>",
            InvalidFormat,
            "[1]/ChrgBr",
        ),
        (
            "<ChrgBr>",
            "<ChrgBr xmlns=\"urn:other\">",
            InvalidFormat,
            "[1]/ChrgBr",
        ),
        (
            "</IBAN>",
            "</IBAN><Othr><Id>1</Id></Othr>",
            InvalidFormat,
            "DbtrAcct/Id/Othr",
        ),
        ("<Dbtr>", "<Dbtr>text", InvalidFormat, "[1]/Dbtr"),
    ] {
        let message = Message::parse_bytes(replace_once(SIMPLE, old, new).as_bytes()).unwrap();
        let [transaction] = &message.transactions[..] else {
            panic!("{new}")
        };
        let reason = transaction.rejection.as_ref().expect(new);
        assert!(
            reason.code == code && reason.path.ends_with(path),
            "{new}: {reason}"
        );
        assert_eq!(
            transaction.reference,
            parse_valid(SIMPLE).transactions[0].reference
        );
    }
}

#[test]
fn input_that_is_not_one_document_is_an_error() {
    let document = SIMPLE.split_once("?>").unwrap().1;
    for (xml, cause) in [
        (format!("<a>{document}{document}</a>"), "found 2"),
        (format!("{document}{document}"), "second root"),
        (format!("{document}text"), "outside the root"),
        (SIMPLE.replace("&amp;", "&name;"), "not predefined"),
        (SIMPLE.replace("&amp;", "&#1;"), "does not allow"),
        (SIMPLE.replace("UTF-8", "ISO-8859-1"), "expected UTF-8"),
        (SIMPLE.replace("</Dbtr>", "</Cdtr>"), "line 22"),
        (
            format!("<a>{}</a>", "<b/>".repeat(1_000_000)),
            "more than 50000 children",
        ),
    ] {
        let error = Message::parse_bytes(xml.as_bytes())
            .unwrap_err()
            .to_string();
        assert!(error.contains(cause), "{cause}: {error}");
    }
}

#[test]
fn a_return_has_another_reference_than_its_payment() {
    let [payment, returned] = [SIMPLE, RETURN].map(|xml| parse_valid(xml).transactions.remove(0));
    assert_eq!(
        returned.reference,
        Some(format!(
            "pacs.004:{}:RET-000001",
            payment.reference.unwrap()
        ))
    );
    assert_eq!(returned.debtor_agent.ids, payment.creditor_agent.ids);
}

proptest! {
    #[test]
    fn any_text_survives_the_compact_encoding(text in "[ -~é😀\t\r\n]{1,140}|[0-9:TZ.+-]{1,140}") {
        let escaped = String::from_iter(text.chars().map(|character| format!("&#{};", u32::from(character))));
        let message = parse_valid(replace_once(SIMPLE, "Moulin des Trois Ponts", &escaped));
        let decoded = parse_valid(decode_document(&encode_message(&message), &["EUR"]).unwrap().write_xml());
        prop_assert_eq!(decoded.summarize_parties().creditor_name, text);
    }

    #[test]
    fn damaged_details_are_invalid_or_give_valid_xml(index: prop::sample::Index, mask in 1..=u8::MAX) {
        let mut bytes = encode_message(&parse_valid(DETAILED));
        *index.get_mut(&mut bytes) ^= mask;
        let message = decode_document(&bytes, &["EUR"]).and_then(|document| Message::from_document(document).ok());
        if let Some(message) = message.filter(|message| message.rejection.is_none()) {
            prop_assert_eq!(parse_valid(message.get_document().write_xml()).transactions, message.transactions);
        }
    }
}
