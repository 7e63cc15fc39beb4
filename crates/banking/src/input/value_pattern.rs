//! The pattern that the values of a column share, such as `INV-` and four digits.

/// Fewer values often have one length by chance, as in `1041`, `1187` and a last `998`.
const MIN_FORMAT_VALUE_COUNT: usize = 10;

/// What all values have at one index.
#[derive(Clone, Copy, PartialEq)]
enum CharacterClass {
    Literal(char),
    Digit,
    Letter,
    Alphanumeric,
}

use CharacterClass::{Alphanumeric, Digit, Letter, Literal};

impl CharacterClass {
    /// Returns the narrowest class that also has `character`.
    fn add_character(self, character: char) -> Option<Self> {
        let class = match self {
            Literal(literal) if literal == character => return Some(self),
            Literal(literal) => classify_character(literal)?,
            class => class,
        };
        let is_same = class == classify_character(character)?;
        Some(if is_same { class } else { Alphanumeric })
    }
}

fn classify_character(character: char) -> Option<CharacterClass> {
    (character.is_ascii_digit().then_some(Digit)).or(character.is_alphabetic().then_some(Letter))
}

#[derive(Default)]
pub(super) struct ValuePattern {
    /// Ends at the first index at which the values share no class.
    classes: Vec<CharacterClass>,
    value_count: usize,
    max_length: usize,
}

impl ValuePattern {
    pub fn add_value(&mut self, value: &str) {
        if self.value_count == 0 {
            self.classes.extend(value.chars().map(Literal));
        }
        let shared_length = (self.classes.iter_mut().zip(value.chars()))
            .map_while(|(class, character)| class.add_character(character).map(|new| *class = new))
            .count();
        self.classes.truncate(shared_length);
        self.value_count += 1;
        self.max_length = self.max_length.max(value.chars().count());
    }

    /// Returns whether `text` is a proper prefix of each of several values.
    pub fn has_literal_prefix(&self, text: &str) -> bool {
        self.value_count > 1
            && text.chars().count() < self.classes.len()
            && (self.classes.iter().zip(text.chars()))
                .all(|(class, character)| *class == Literal(character))
    }

    /// Returns whether enough values have one length and format, and `text` is a proper prefix of
    /// that format. Words have equal lengths by chance, so `text` must have a digit, and lack more
    /// than letters that vary.
    pub fn has_format_prefix(&self, text: &str) -> bool {
        let mut missing_classes = self.classes.iter().skip(text.chars().count());
        self.value_count >= MIN_FORMAT_VALUE_COUNT
            && self.classes.len() == self.max_length
            && missing_classes.any(|class| *class != Letter)
            && text.contains(|character: char| character.is_ascii_digit())
            && (self.classes.iter().zip(text.chars())).all(|(class, character)| match *class {
                Literal('0'..='9') => character.is_ascii_digit(),
                Literal(literal) => literal == character,
                // A few random ids do not show which indexes can have both letters and digits.
                _ if self.classes.contains(&Alphanumeric) => character.is_alphanumeric(),
                class => classify_character(character) == Some(class),
            })
    }
}
