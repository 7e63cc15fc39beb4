//! Checks an element tree against the grammar, as a schema validator does.

use std::sync::LazyLock;

use base64::Engine;
use jiff::civil::Date;
use regex::Regex;

use crate::amount::{CURRENCY_ATTRIBUTE, Decimal};
use crate::element::{Element, find_invalid_character, trim_white_space};
use crate::grammar::{ChildRule, DecimalRule, ElementType, ValueType};

const DATE_PATTERN: &str = "[0-9]{4}-[0-9]{2}-[0-9]{2}";
const TIME_PATTERN: &str = r"(([01][0-9]|2[0-3]):[0-5][0-9]:[0-5][0-9](\.[0-9]{1,12})?|24:00:00)";
/// Validators differ on numbers with more characters, even if those are zeros.
const MAX_DECIMAL_BYTES: usize = 24;

fn build_zoned_regex(pattern: &str) -> Regex {
    Regex::new(&format!(
        "^{pattern}(Z|[+-]((0[0-9]|1[0-3]):[0-5][0-9]|14:00))?$"
    ))
    .expect("the pattern is valid")
}

static DATE: LazyLock<Regex> = LazyLock::new(|| build_zoned_regex(DATE_PATTERN));
static TIME: LazyLock<Regex> = LazyLock::new(|| build_zoned_regex(TIME_PATTERN));
static DATE_TIME: LazyLock<Regex> =
    LazyLock::new(|| build_zoned_regex(&format!("{DATE_PATTERN}T{TIME_PATTERN}")));
static YEAR: LazyLock<Regex> = LazyLock::new(|| build_zoned_regex("[0-9]{4}"));

/// Returns the calendar date at the start of an `xs:date` or `xs:dateTime`.
pub(crate) fn parse_date(text: &str) -> Option<Date> {
    let date: Date = trim_white_space(text).get(..10)?.parse().ok()?;
    (date.year() > 0).then_some(date)
}

/// The first violation in a subtree.
pub(crate) struct Violation {
    /// The path below the subtree's root: empty, or starting with `/`.
    pub path: String,
    pub text: String,
}

impl Violation {
    fn for_child(name: &str, text: impl Into<String>) -> Self {
        Self {
            path: format!("/{name}"),
            text: text.into(),
        }
    }
}

impl From<String> for Violation {
    fn from(text: String) -> Self {
        let path = String::new();
        Self { path, text }
    }
}

impl DecimalRule {
    fn accepts_text(&self, text: &str) -> bool {
        Decimal::parse_text(text)
            .filter(|_| text.len() <= MAX_DECIMAL_BYTES)
            .is_some_and(|decimal| {
                let fraction_digit_count = decimal.fraction_digits.len();
                (self.is_signed || !text.starts_with('-'))
                    && fraction_digit_count <= self.max_fraction_digit_count
                    && decimal.integer_digits.len() + fraction_digit_count <= self.max_digit_count
            })
    }
}

impl ValueType {
    fn accepts_text(&self, text: &str) -> bool {
        match self {
            Self::Text(lengths) => {
                lengths.contains(&text.chars().count()) && find_invalid_character(text).is_none()
            }
            Self::Pattern(regex) => regex.is_match(text),
            Self::Enumeration(values) => values.contains(&text),
            Self::Decimal(rule) | Self::Amount(rule) => rule.accepts_text(text),
            Self::Binary(lengths) => base64::prelude::BASE64_STANDARD
                .decode(text.replace([' ', '\t', '\n', '\r'], ""))
                .is_ok_and(|bytes| lengths.contains(&bytes.len())),
            Self::Boolean => matches!(text, "true" | "false" | "1" | "0"),
            Self::Date => DATE.is_match(text) && parse_date(text).is_some(),
            Self::DateTime => DATE_TIME.is_match(text) && parse_date(text).is_some(),
            Self::Time => TIME.is_match(text),
            Self::Year => YEAR.is_match(text) && !text.starts_with("0000"),
        }
    }

    fn describe_values(&self) -> String {
        match self {
            Self::Text(lengths) => format!("{} to {} characters", lengths.start(), lengths.end()),
            Self::Pattern(regex) => format!("the pattern {regex}"),
            Self::Enumeration(values) => format!("one of {}", values.join(", ")),
            Self::Decimal(rule) | Self::Amount(rule) => format!(
                "a {}number of at most {} digits and {} decimals",
                if rule.is_signed { "" } else { "non-negative " },
                rule.max_digit_count,
                rule.max_fraction_digit_count
            ),
            Self::Binary(lengths) => {
                format!("base64 of {} to {} bytes", lengths.start(), lengths.end())
            }
            Self::Boolean => "true or false".into(),
            Self::Date => "a date such as 2027-01-31".into(),
            Self::DateTime => "a time such as 2027-01-31T09:30:00Z".into(),
            Self::Time => "a time such as 09:30:00Z".into(),
            Self::Year => "a year".into(),
        }
    }
}

/// Returns the spelling of a valid value in the subset of XML Schema that every gateway and validator reads, if
/// `text` is outside it. A time keeps 12 decimals of a second.
fn respell_value(text: &str, value_type: &ValueType) -> Option<String> {
    match value_type {
        ValueType::Decimal(_) | ValueType::Amount(_) => {
            let decimal = Decimal::parse_text(text)?;
            let is_negative_zero = text.starts_with('-') && !decimal.is_negative;
            (is_negative_zero || text.len() > MAX_DECIMAL_BYTES).then(|| {
                let sign = if decimal.is_negative { "-" } else { "" };
                let (integer, fraction) = (decimal.integer_digits, decimal.fraction_digits);
                let point = if fraction.is_empty() { "" } else { "." };
                format!("{sign}{integer:0>1}{point}{fraction}")
            })
        }
        ValueType::DateTime | ValueType::Time => {
            let (start, end) = text.split_once('.')?;
            let zone = end.trim_start_matches(|digit: char| digit.is_ascii_digit());
            let fraction = &end[..end.len() - zone.len()];
            if start.ends_with("24:00:00") && fraction.parse() == Ok(0u8) {
                return Some(format!("{start}{zone}"));
            }
            (fraction.len() > 12).then(|| format!("{start}.{fraction:.12}{zone}"))
        }
        _ => None,
    }
}

fn validate_value(element: &mut Element, value_type: &ValueType) -> Result<(), Violation> {
    if let Some(child) = element.children.first() {
        return Err(Violation::for_child(
            &child.name,
            "the schema has no such element",
        ));
    }
    let is_string = matches!(
        value_type,
        ValueType::Text(_) | ValueType::Pattern(_) | ValueType::Enumeration(_)
    );
    if !is_string && trim_white_space(&element.text).len() != element.text.len() {
        element.text = trim_white_space(&element.text).into();
    }
    if !value_type.accepts_text(&element.text) {
        let respelled = respell_value(&element.text, value_type);
        let Some(text) = respelled.filter(|text| value_type.accepts_text(text)) else {
            let found = String::from_iter(element.text.chars().take(150));
            return Err(
                format!("expected {}, found {found:?}", value_type.describe_values()).into(),
            );
        };
        element.text = text.into();
    }
    if let ValueType::Amount(_) = value_type {
        let currency = element
            .get_attribute(CURRENCY_ATTRIBUTE)
            .unwrap_or_default();
        if currency.len() != 3 || !currency.bytes().all(|byte| byte.is_ascii_uppercase()) {
            return Err(format!(
                "expected the attribute Ccy with three capital letters, found {currency:?}"
            )
            .into());
        }
    }
    Ok(())
}

fn validate_sequence(mut children: &mut [Element], rules: &[ChildRule]) -> Result<(), Violation> {
    for (rule_index, rule) in rules.iter().enumerate() {
        let count = children
            .iter()
            .take_while(|child| child.name == rule.name)
            .count();
        if count < rule.min_count {
            let is_later = |child: &Element| {
                rules[rule_index..]
                    .iter()
                    .any(|rule| rule.name == child.name)
            };
            if children.first().is_some_and(|child| !is_later(child)) {
                break;
            }
            return Err(Violation::for_child(
                rule.name,
                "the required element is missing, or out of order",
            ));
        }
        if count > rule.max_count {
            let text = format!(
                "the element occurs {count} times, expected at most {}",
                rule.max_count
            );
            return Err(Violation::for_child(rule.name, text));
        }
        let matching;
        (matching, children) = children.split_at_mut(count);
        for (index, child) in matching.iter_mut().enumerate() {
            validate_element(child, rule.get_type()).map_err(|Violation { path, text }| {
                let path = match rule.max_count {
                    1 => format!("/{}{path}", rule.name),
                    _ => format!("/{}[{}]{path}", rule.name, index + 1),
                };
                Violation { path, text }
            })?;
        }
    }
    match children.first() {
        Some(child) => Err(Violation::for_child(
            &child.name,
            "the schema has no such element at this position",
        )),
        None => Ok(()),
    }
}

fn validate_choice(children: &mut [Element], rules: &[ChildRule]) -> Result<(), Violation> {
    let is_chosen = |rule: &&ChildRule| {
        children
            .first()
            .map_or(rule.min_count == 0, |child| child.name == rule.name)
    };
    match rules.iter().find(is_chosen) {
        Some(rule) => validate_sequence(children, std::slice::from_ref(rule)),
        None => {
            let names = Vec::from_iter(rules.iter().map(|rule| rule.name));
            Err(format!("expected one of the elements {}", names.join(", ")).into())
        }
    }
}

fn has_mixed_content(element: &Element) -> bool {
    !element.children.is_empty() && !element.text.is_empty()
        || element.children.iter().any(has_mixed_content)
}

/// Also removes the white space that the schema ignores.
pub(crate) fn validate_element(
    element: &mut Element,
    element_type: &ElementType,
) -> Result<(), Violation> {
    let is_amount = matches!(element_type, ElementType::Value(ValueType::Amount(_)));
    let mut attributes = element.attributes.iter();
    if let Some((name, value)) =
        attributes.find(|(name, _)| !is_amount || name != CURRENCY_ATTRIBUTE)
    {
        return Err(format!("the schema does not allow {name}={value:?}").into());
    }
    if let ElementType::Value(value_type) = element_type {
        return validate_value(element, value_type);
    }
    if !trim_white_space(&std::mem::take(&mut element.text)).is_empty() {
        return Err("expected only elements, found text".to_owned().into());
    }
    match element_type {
        ElementType::Complex {
            rules,
            is_choice: true,
        } => validate_choice(&mut element.children, rules),
        ElementType::Complex { rules, .. } => validate_sequence(&mut element.children, rules),
        _ if element.children.len() == 1 && !has_mixed_content(element) => Ok(()),
        _ => Err("expected one element, without text beside child elements"
            .to_owned()
            .into()),
    }
}
