//! The element types of the supported messages. `scripts/generate_iso20022_grammar.py` writes and describes `grammar.txt`.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use regex::Regex;

pub(crate) static GRAMMAR: LazyLock<Grammar> = LazyLock::new(|| {
    Grammar::parse_lines(include_str!("grammar.txt")).expect("grammar.txt is well-formed")
});

/// A child element of a sequence or a choice.
pub(crate) struct ChildRule {
    pub name: &'static str,
    type_index: usize,
    pub min_count: usize,
    pub max_count: usize,
}

impl ChildRule {
    pub fn get_type(&self) -> &'static ElementType {
        &GRAMMAR.types[self.type_index]
    }

    fn parse_word(word: &'static str) -> Option<Self> {
        let mut fields = word.split(':');
        let name = fields.next()?;
        let mut parse_number = || fields.next()?.parse().ok();
        Some(Self {
            name,
            type_index: parse_number()?,
            min_count: parse_number()?,
            max_count: Some(parse_number()?)
                .filter(|count| *count > 0)
                .unwrap_or(usize::MAX),
        })
    }
}

pub(crate) struct DecimalRule {
    pub max_digit_count: usize,
    pub max_fraction_digit_count: usize,
    pub is_signed: bool,
}

pub(crate) enum ValueType {
    Text(RangeInclusive<usize>),
    Pattern(Regex),
    Enumeration(Vec<&'static str>),
    Decimal(DecimalRule),
    /// A decimal with the attribute `Ccy`.
    Amount(DecimalRule),
    Binary(RangeInclusive<usize>),
    Boolean,
    Date,
    DateTime,
    Time,
    Year,
}

pub(crate) enum ElementType {
    Value(ValueType),
    Complex {
        rules: Vec<ChildRule>,
        is_choice: bool,
    },
    /// One element of any namespace.
    Any,
}

impl ElementType {
    /// Returns the type of the child element `name`.
    pub fn find_child(&self, name: &str) -> Option<&'static Self> {
        let Self::Complex { rules, .. } = self else {
            return None;
        };
        Some(rules.iter().find(|rule| rule.name == name)?.get_type())
    }

    fn parse_line(keyword: &str, words: Vec<&'static str>) -> Option<Self> {
        let parse_number = |index: usize| words.get(index)?.parse().ok();
        let parse_decimal = || {
            Some(DecimalRule {
                max_digit_count: parse_number(0)?,
                max_fraction_digit_count: parse_number(1)?,
                is_signed: words.contains(&"signed"),
            })
        };
        Some(Self::Value(match keyword {
            "sequence" | "choice" => {
                return Some(Self::Complex {
                    rules: words
                        .into_iter()
                        .map(ChildRule::parse_word)
                        .collect::<Option<_>>()?,
                    is_choice: keyword == "choice",
                });
            }
            "any" => return Some(Self::Any),
            "text" => ValueType::Text(parse_number(0)?..=parse_number(1)?),
            "binary" => ValueType::Binary(parse_number(0)?..=parse_number(1)?),
            "pattern" => ValueType::Pattern(Regex::new(&format!("^(?:{})$", words.first()?)).ok()?),
            "decimal" => ValueType::Decimal(parse_decimal()?),
            "amount" => ValueType::Amount(parse_decimal()?),
            "enum" => ValueType::Enumeration(words),
            "boolean" => ValueType::Boolean,
            "date" => ValueType::Date,
            "date_time" => ValueType::DateTime,
            "time" => ValueType::Time,
            "year" => ValueType::Year,
            _ => return None,
        }))
    }
}

pub(crate) struct Grammar {
    types: Vec<ElementType>,
    /// Each definition, such as `pacs.008.001.08`, with the index of the type of its `Document`.
    messages: Vec<(&'static str, usize)>,
}

impl Grammar {
    fn parse_lines(text: &'static str) -> Option<Self> {
        let (mut types, mut messages) = (Vec::new(), Vec::new());
        for line in text.lines() {
            let mut words = line.split(' ');
            match words.next()? {
                "message" => messages.push((words.next()?, words.next()?.parse().ok()?)),
                keyword => types.push(ElementType::parse_line(keyword, words.collect())?),
            }
        }
        Some(Self { types, messages })
    }

    pub fn iter_definitions(&self) -> impl Iterator<Item = &'static str> {
        self.messages.iter().map(|(definition, _)| *definition)
    }

    /// Returns the static copy of `definition`, and the type of its `Document`.
    pub fn find_message(&self, definition: &str) -> Option<(&'static str, &ElementType)> {
        let &(definition, index) = self.messages.iter().find(|(name, _)| *name == definition)?;
        Some((definition, &self.types[index]))
    }
}
