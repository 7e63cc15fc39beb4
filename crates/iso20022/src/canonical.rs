//! The one form of an element that all its spellings share. Claims hash it, so it is a stored format.

use delmora_types::directory::normalize_agent_id;
use jiff::SignedDuration;
use jiff::civil::Date;
use unicode_normalization::UnicodeNormalization;

use crate::amount::Decimal;
use crate::element::{Element, NAMESPACE_ATTRIBUTE, SCHEMA_INSTANCE_NAMESPACE, trim_white_space};
use crate::grammar::{ElementType, ValueType};

fn parse_seconds(text: &str) -> Option<i64> {
    let mut parts = text.split(':').zip([3_600, 60, 1]);
    parts.try_fold(0, |sum, (part, unit)| {
        Some(sum + i64::from(part.parse::<u8>().ok()?) * unit)
    })
}

/// Returns the seconds of an `xs:time` after midnight, in UTC if it has an offset, and its canonical end.
fn parse_time(text: &str) -> Option<(i64, String)> {
    let (time, zone) = text.split_at(text.find(['Z', '+', '-']).unwrap_or(text.len()));
    let (time, fraction) = time.split_once('.').unwrap_or((time, ""));
    let offset_s = match zone.split_at_checked(1) {
        Some(("+", offset)) => parse_seconds(offset)?,
        Some(("-", offset)) => -parse_seconds(offset)?,
        _ => 0,
    };
    let zone = if zone.is_empty() { "" } else { "Z" };
    let end = format!(".{}{zone}", fraction.trim_end_matches('0'));
    Some((parse_seconds(time)? - offset_s, end))
}

/// Returns `None` for text, and for a value that is not of its type.
fn format_value(text: &str, value_type: &ValueType) -> Option<String> {
    Some(match value_type {
        ValueType::Decimal(_) | ValueType::Amount(_) => {
            let decimal = Decimal::parse_text(text)?;
            let sign = if decimal.is_negative { "-" } else { "" };
            format!(
                "{sign}{}.{}",
                decimal.integer_digits, decimal.fraction_digits
            )
        }
        ValueType::Boolean => match text {
            "1" => "true".into(),
            "0" => "false".into(),
            _ => return None,
        },
        ValueType::Binary(_) => text.split_ascii_whitespace().collect(),
        ValueType::Date => text.get(..10)?.into(),
        ValueType::Year => text.get(..4)?.into(),
        ValueType::Time => {
            let (seconds, end) = parse_time(text)?;
            format!("{}{end}", seconds.rem_euclid(86_400))
        }
        ValueType::DateTime => {
            let (date, time) = text.split_once('T')?;
            let (seconds, end) = parse_time(time)?;
            let start = date.parse::<Date>().ok()?.duration_since(Date::ZERO);
            format!(
                "{}{end}",
                (start + SignedDuration::from_secs(seconds)).as_secs()
            )
        }
        ValueType::Text(_) | ValueType::Pattern(_) | ValueType::Enumeration(_) => return None,
    })
}

/// Returns the attributes by their namespaces instead of their prefixes, in order. It omits `xsi:nil` and
/// `xsi:type`, which the details that release 0.5.0 wrote lack.
fn list_attributes(element: &Element) -> Vec<(std::borrow::Cow<'static, str>, String)> {
    let expand_name = |name: &str| match name.split_once(':') {
        None => Some(name.to_owned()),
        Some((NAMESPACE_ATTRIBUTE, _)) => None,
        Some((prefix, name)) => {
            let declaration = format!("{NAMESPACE_ATTRIBUTE}:{prefix}");
            let namespace = element.get_attribute(&declaration).unwrap_or(prefix);
            (namespace != SCHEMA_INSTANCE_NAMESPACE).then(|| format!("{namespace} {name}"))
        }
    };
    let mut attributes = Vec::from_iter(
        (element.attributes.iter())
            .filter_map(|(name, value)| Some((expand_name(name)?.into(), value.clone()))),
    );
    attributes.sort();
    attributes
}

/// Returns `element` with each value in one spelling, and without empty descendants. It may be invalid.
pub(crate) fn build_canonical(element: &Element, element_type: Option<&ElementType>) -> Element {
    let text = trim_white_space(&element.text);
    let value = match element_type {
        _ if matches!(&*element.name, "BICFI" | "AnyBIC") => Some(normalize_agent_id(text)),
        Some(ElementType::Value(value_type)) => format_value(text, value_type),
        _ => None,
    };
    let children = element.children.iter().map(|child| {
        build_canonical(
            child,
            element_type.and_then(|parent| parent.find_child(&child.name)),
        )
    });
    let has_content = |child: &Element| {
        !(child.text.is_empty() && child.attributes.is_empty() && child.children.is_empty())
    };
    Element {
        name: element.name.clone(),
        attributes: list_attributes(element),
        text: value.map_or_else(|| text.nfc().collect(), Into::into),
        children: children.filter(has_content).collect(),
    }
}
