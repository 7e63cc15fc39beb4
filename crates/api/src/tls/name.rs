//! Distinguished names, compared as text and not by their encoding (RFC 5280, 7.1).

use x509_parser::der_parser::asn1_rs::Tag;
use x509_parser::x509::{AttributeTypeAndValue, X509Name};

/// The type and value of each attribute, for each component of a name.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct CanonicalName(Vec<Vec<(Vec<u8>, String)>>);

impl CanonicalName {
    pub fn new(name: &X509Name<'_>) -> Self {
        let components = name.iter_rdn().map(|component| {
            let mut attributes = Vec::from_iter(component.iter().map(|attribute| {
                let oid = attribute.attr_type().as_bytes().to_vec();
                (oid, normalize_value(attribute))
            }));
            attributes.sort_unstable();
            attributes
        });
        Self(components.collect())
    }
}

/// Returns the value in lower case, with one space between its words.
fn normalize_value(attribute: &AttributeTypeAndValue<'_>) -> String {
    let value = attribute.attr_value();
    let decode_units = |unit_bytes| {
        String::from_iter(value.data.chunks(unit_bytes).map(|unit: &[u8]| {
            let code_point = (unit.iter()).fold(0, |high, byte| high << 8 | u32::from(*byte));
            char::from_u32(code_point).unwrap_or(char::REPLACEMENT_CHARACTER)
        }))
    };
    let text = match value.tag() {
        Tag::Utf8String => String::from_utf8_lossy(value.data).into_owned(),
        Tag::BmpString => decode_units(2),
        Tag::UniversalString => decode_units(4),
        _ => decode_units(1),
    };
    Vec::from_iter(text.to_lowercase().split_whitespace()).join(" ")
}
