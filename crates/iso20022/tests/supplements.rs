//! `SplmtryData`, which is any XML: from a bank, from release 0.5.0, and from a hostile member.

use delmora_iso20022::{Document, Message, decode_document, encode_document};

const SIMPLE: &str = include_str!("../../../examples/gateway/pacs.008.xml");
const XSI: &str = r#"xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance""#;
const PLACEHOLDER: &str = r#"<a xmlns="urn:x"></a>"#;

/// `declarations` go on `Envlp`.
fn build_xml(declarations: &str, content: &str, count: usize) -> String {
    let supplement = format!("<SplmtryData><Envlp {declarations}>{content}</Envlp></SplmtryData>");
    SIMPLE.replace(
        "</RmtInf>",
        &format!("</RmtInf>{}", supplement.repeat(count)),
    )
}

fn parse_valid(xml: &str) -> Message {
    let message = Message::parse_bytes(xml.as_bytes()).unwrap();
    assert_eq!(message.rejection, None);
    message
}

/// Returns the document of details whose writer has put `content` into each of `count` envelopes.
fn decode_content(content: &str, count: usize) -> Option<Document> {
    let message = parse_valid(&build_xml("", PLACEHOLDER, count));
    let bytes = encode_document(message.get_document(), &[PLACEHOLDER], 4_096).unwrap();
    decode_document(&bytes, &[content])
}

fn repeat_prefixes(count: usize, template: &str) -> String {
    String::from_iter((0..count).map(|index| template.replace('#', &index.to_string())))
}

#[test]
fn a_prefix_cannot_multiply_the_size_of_details() {
    let build_content = |count| {
        format!(
            r#"<r xmlns:x="{}">{}</r>"#,
            "'".repeat(256),
            "<x:a/>".repeat(count)
        )
    };
    assert!(decode_content(&build_content(10), 2).is_some());
    assert_eq!(decode_content(&build_content(10), 3), None);
    assert_eq!(decode_content(&build_content(400), 1), None);
}

#[test]
fn only_content_that_every_release_reads_is_encoded() {
    let encode_content = |declarations: &str, content: &str| {
        encode_document(
            parse_valid(&build_xml(declarations, content, 1)).get_document(),
            &[],
            4_096,
        )
    };
    for (count, is_encoded) in [(15, true), (16, false)] {
        let content = format!(
            r#"<a xmlns="urn:x"{}/>"#,
            repeat_prefixes(count, r#" p#:a="1""#)
        );
        let declarations = repeat_prefixes(count, r#" xmlns:p#="urn:p#""#);
        assert_eq!(
            encode_content(&declarations, &content).is_some(),
            is_encoded
        );
    }
    for namespace in ["'".repeat(100), "urn:delmora:parent".into()] {
        assert_eq!(
            encode_content("", &format!(r#"<a xmlns="{namespace}"/>"#)),
            None
        );
    }
}

#[test]
fn all_content_that_release_0_5_0_wrote_is_read() {
    let attributes = repeat_prefixes(32, r#" xmlns:p#="urn:p#" p#:a="1""#);
    for content in [
        format!(r#"<a xmlns="urn:x"{attributes}></a>"#),
        format!(r#"<a xmlns="{}"></a>"#, "&apos;".repeat(256)),
        format!(r#"<{0} xmlns="urn:x"></{0}>"#, "a".repeat(2_000)),
        format!(r#"<a xmlns="urn:x">{}</a>"#, "<b></b>".repeat(4_500)),
    ] {
        assert!(
            decode_content(&content, 1)
                .unwrap()
                .write_xml()
                .contains(&content)
        );
    }
}

#[test]
fn no_document_breaks_the_rules_of_namespaces() {
    let repeated = r#"<a xmlns="urn:x" xmlns:p="urn:p" p:a="1" xmlns:q="urn:p" q:a="2"></a>"#;
    let error = Message::parse_bytes(build_xml("", repeated, 1).as_bytes()).unwrap_err();
    assert!(error.0.contains("repeats another"), "{error}");
    let xml = decode_content(repeated, 1).unwrap().write_xml();
    assert!(
        xml.contains(r#"<a xmlns="urn:x" xmlns:p="urn:p" p:a="1"></a>"#),
        "{xml}"
    );
    assert_eq!(decode_content("<xml:a/>", 1), None);
}

#[test]
fn nil_arrives_and_leaves_a_payment_the_same() {
    let declarations = format!(r#"{XSI} xmlns:t="urn:t" xmlns:e="urn:e""#);
    let content = r#"<a xmlns="urn:x" xsi:type="t:A" id="1" xsi:schemaLocation="a b"><b xsi:nil="true"/><e:c xsi:type="C"/></a>"#;
    let message = parse_valid(&build_xml(&declarations, content, 1));
    let bytes = encode_document(message.get_document(), &[], 4_096).unwrap();
    let xml = decode_document(&bytes, &[]).unwrap().write_xml();
    let expected =
        format!(r#"<a xmlns="urn:x" id="1"><b {XSI} xsi:nil="true"></b><c xmlns="urn:e">"#);
    assert!(xml.contains(&expected), "{xml}");
    let paid_by_0_5_0 = r#"<a xmlns="urn:x" id="1"><b></b><c xmlns="urn:e"></c></a>"#;
    let paid = Message::from_document(decode_content(paid_by_0_5_0, 1).unwrap()).unwrap();
    assert!(message.has_same_values(0, &paid));
}

#[test]
fn content_that_the_schema_declares_must_be_valid() {
    let nested = SIMPLE.split_once("?>").unwrap().1.trim();
    assert!(decode_content(nested, 1).is_some());
    let invalid = nested.replace("SLEV", "NONE");
    let other_version = invalid.replace("001.08", "001.09");
    assert!(decode_content(&other_version, 1).is_some());
    for content in [
        &invalid,
        &format!(r#"<a xmlns="urn:x">{invalid}</a>"#),
        "<Document/>",
    ] {
        assert_eq!(decode_content(content, 1), None);
    }
    let message = parse_valid(&build_xml("", &invalid, 1));
    assert_eq!(encode_document(message.get_document(), &[], 4_096), None);
}

#[test]
fn a_delivered_namespace_has_no_separator_of_a_parser() {
    let write_content = |content| decode_content(content, 1).unwrap().write_portable_xml();
    assert!(
        write_content(r#"<a xmlns="urn:{|}%">|</a>"#).contains(r#"<a xmlns="urn:%7B%7C%7D%25">|"#)
    );
    assert!(write_content(r#"<a xmlns="urn:%20">|</a>"#).contains(r#"<a xmlns="urn:%20">|"#));
}

#[test]
fn a_delivered_namespace_is_a_uri() {
    let unchanged = [
        "urn:a:b",
        "http://u:p@a.example:80/b;c/%C3?d=e/f#g",
        "a/b:c",
        "/a:b",
        "#a",
    ];
    let encoded = [
        ("no uri", "no%20uri"),
        ("http://a.example/é", "http://a.example/%C3%A9"),
        ("urn:%zz", "urn:%25zz"),
        ("a&amp;b#c", "a%26b#c"),
        ("1:a", "1%3Aa"),
        ("a#b#c", "a%23b%23c"),
        ("//a:b", "%2F%2Fa%3Ab"),
        ("x://a@b@c", "x%3A%2F%2Fa%40b%40c"),
    ];
    for (namespace, expected) in unchanged
        .map(|text| (text, text))
        .into_iter()
        .chain(encoded)
    {
        let document = decode_content(&format!(r#"<a xmlns="{namespace}"></a>"#), 1).unwrap();
        let xml = document.write_portable_xml();
        assert!(xml.contains(&format!(r#"<a xmlns="{expected}">"#)), "{xml}");
    }
    let document = decode_content(
        r#"<a xmlns:p="a b" xmlns:q="a%20b" p:c="1" q:c="2"></a>"#,
        1,
    )
    .unwrap();
    let xml = document.write_portable_xml();
    assert!(
        xml.contains(r#"="a%20b""#) && xml.contains(r#"="a%2520b""#),
        "{xml}"
    );
}

/// KB553. Release 0.5.0 reads the details, and delivers each run of text as an element.
#[test]
fn mixed_content_reaches_the_creditor_in_its_order() {
    let content = "<a xmlns=\"urn:x\">one &amp; <b>two<c></c>\u{e9}</b> <b></b>three</a>";
    let message = parse_valid(&build_xml("", content, 1));
    let bytes = encode_document(message.get_document(), &[], 3_050).unwrap();
    let document = decode_document(&bytes, &[]).unwrap();
    assert!(
        document
            .write_portable_xml()
            .contains(&format!("<Envlp>{content}</Envlp>"))
    );
    assert!(
        document
            .write_xml()
            .contains(r#"<text xmlns="urn:delmora:text">three</text>"#)
    );
    let other = parse_valid(&build_xml("", &content.replace("one", "four"), 1));
    assert!(!other.has_same_values(0, &message));

    // The schema allows no text in the envelope itself.
    let run = r#"<text xmlns="urn:delmora:text">one</text>"#;
    assert!(
        decode_content(run, 1)
            .unwrap()
            .write_portable_xml()
            .contains(run)
    );
    let xml = build_xml("", &format!("one{PLACEHOLDER}"), 1);
    assert!(
        Message::parse_bytes(xml.as_bytes())
            .unwrap()
            .rejection
            .is_some()
    );
}

/// KB553. Release 0.5.0 limits a namespace before it resolves the escapes that the details add.
#[test]
#[should_panic = "the namespace has no compact form"]
fn a_long_namespace_that_needs_escapes_is_encoded() {
    let content = format!(r#"<a xmlns="urn:{}"></a>"#, "'".repeat(100));
    let message = parse_valid(&build_xml("", &content, 1));
    encode_document(message.get_document(), &[], 4_096).expect("the namespace has no compact form");
}
