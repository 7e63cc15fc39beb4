//! The compact encoding of a valid payment document. This is a stored format.
//!
//! One byte names the definition: its version, plus 128 for pacs.004. The grammar then supplies all names and
//! their order. Before each occurrence of a child that the grammar does not require, a bit says whether it follows.

use crate::amount::CURRENCY_ATTRIBUTE;
use crate::element::Element;
use crate::grammar::{ChildRule, ElementType, GRAMMAR, ValueType};
use crate::reader::{Limits, parse_xml};
use crate::value_codec::{ValueReader, ValueWriter};
use crate::{Document, MessageKind};

const RETURN_FLAG: u8 = 128;
/// All supplementary data of a document, as it is written. An encoder's values have at most as many bytes, but a
/// prefix in another member's can stand for a long namespace in each element.
const MAX_SUPPLEMENT_BYTES: usize = 32_768;

fn write_supplement(content: &[Element]) -> String {
    let mut xml = String::new();
    content.iter().for_each(|child| child.write_xml(&mut xml));
    xml
}

fn parse_supplement(xml: &str, limits: Limits) -> Option<Vec<Element>> {
    // The parent's namespace only has to differ from every one that the content declares.
    let xml =
        format!("<SplmtryData xmlns=\"urn:delmora:parent\"><Envlp>{xml}</Envlp></SplmtryData>");
    let [envelope]: [Element; 1] = parse_xml(xml.as_bytes(), limits)
        .ok()?
        .children
        .try_into()
        .ok()?;
    Some(envelope.children)
}

fn count_required(rule: &ChildRule, is_choice: bool) -> usize {
    if is_choice { 0 } else { rule.min_count }
}

fn encode_element<'a>(
    element: &'a Element,
    element_type: &ElementType,
    writer: &mut ValueWriter<'a>,
) -> Option<()> {
    match element_type {
        ElementType::Value(_) => {
            for (_, currency) in &element.attributes {
                writer.write_value(currency);
            }
            writer.write_value(element.text.as_str());
        }
        ElementType::Any => {
            let xml = write_supplement(&element.children);
            // The creditor, with any release, must get the same elements.
            if xml.len() > MAX_SUPPLEMENT_BYTES
                || parse_supplement(&xml, Limits::MESSAGE)? != element.children
            {
                return None;
            }
            writer.write_value(xml);
        }
        ElementType::Complex { rules, is_choice } => {
            let mut children = element.children.iter().peekable();
            for rule in rules {
                for index in 0..rule.max_count {
                    let child = children.next_if(|child| child.name == rule.name);
                    if index >= count_required(rule, *is_choice) {
                        writer.write_bits(child.is_some().into(), 1);
                    }
                    let Some(child) = child else { break };
                    encode_element(child, rule.get_type(), writer)?;
                }
            }
        }
    }
    Some(())
}

fn decode_element(
    name: &'static str,
    element_type: &ElementType,
    reader: &mut ValueReader<'_>,
    supplement_bytes: &mut usize,
) -> Option<Element> {
    let mut element = Element {
        name: name.into(),
        ..Element::default()
    };
    match element_type {
        ElementType::Value(value_type) => {
            if let ValueType::Amount(_) = value_type {
                element = element.with_attribute(CURRENCY_ATTRIBUTE, reader.read_value()?);
            }
            element.text = reader.read_value()?.into();
        }
        ElementType::Any => {
            element.children = parse_supplement(&reader.read_value()?, Limits::DETAILS)?;
            *supplement_bytes += write_supplement(&element.children).len();
            if *supplement_bytes > MAX_SUPPLEMENT_BYTES {
                return None;
            }
        }
        ElementType::Complex { rules, is_choice } => {
            for rule in rules {
                for index in 0..rule.max_count {
                    if index >= count_required(rule, *is_choice) && reader.read_bits(1)? == 0 {
                        break;
                    }
                    element.children.push(decode_element(
                        rule.name,
                        rule.get_type(),
                        reader,
                        supplement_bytes,
                    )?);
                }
            }
        }
    }
    Some(element)
}

/// Encodes a pacs.008 or pacs.004 that is valid under its schema. Each of `known_values` takes about a byte.
/// Returns `None` if the result would exceed `max_bytes`, or its supplementary data could not be read again.
pub fn encode_document(
    document: &Document,
    known_values: &[&str],
    max_bytes: usize,
) -> Option<Vec<u8>> {
    let version: u8 = document.definition.rsplit('.').next()?.parse().ok()?;
    let mut writer = ValueWriter::new(known_values, max_bytes);
    writer.write_bits(
        version + RETURN_FLAG * u8::from(document.get_kind() == MessageKind::Return),
        8,
    );
    encode_element(&document.root, document.get_type(), &mut writer)?;
    (writer.finish_stream()).filter(|_| document.has_valid_nested_documents(&document.root, true))
}

/// The inverse of [`encode_document`]. Another member may have written `bytes`, so validate the result.
pub fn decode_document(bytes: &[u8], known_values: &[&str]) -> Option<Document> {
    let mut reader = ValueReader::new(bytes, known_values);
    let (definition, root_type) = GRAMMAR.find_message(&match reader.read_bits(8)? {
        code @ RETURN_FLAG.. => format!("pacs.004.001.{:02}", code - RETURN_FLAG),
        version => format!("pacs.008.001.{version:02}"),
    })?;
    let root = decode_element("Document", root_type, &mut reader, &mut 0)?;
    let document = Document { definition, root };
    (reader.is_finished() && document.has_valid_nested_documents(&document.root, true))
        .then_some(document)
}
