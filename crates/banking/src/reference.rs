//! The references that are refused (F1).

pub(crate) use delmora_client::reference::{
    build_uuid, derive_reference_id, is_integer, normalize_text,
};
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory};
use icu_properties::{CodePointMapData, CodePointSetData};
use uuid::Uuid;

/// Characters without a glyph that Unicode classifies as symbols.
const BLANK_SYMBOLS: [char; 2] = ['\u{2800}', '\u{fffc}'];

/// Why a reference is refused. No message offers an id without the condition under which it is safe.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReferenceError {
    /// The text is empty or white space.
    Blank,
    /// The text is a number with leading zeros, which has the id of the number without them.
    LeadingZeros {
        /// The reference.
        text: String,
    },
    /// The text has two ids that look alike: those with and without its invisible characters.
    InvisibleCharacter {
        /// The reference.
        text: String,
    },
    /// The text has a character that a change of encoding alters, or `?`, which such a change leaves.
    UnsupportedCharacter {
        /// The reference.
        text: String,
        /// The first such character.
        character: char,
    },
    /// The text is a UUID whose `urn:uuid:` prefix is not in lower case.
    UpperCaseUrn {
        /// The reference.
        text: String,
    },
}

impl std::error::Error for ReferenceError {}

impl std::fmt::Display for ReferenceError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let get_uuid = |text: &str| Uuid::from_bytes(derive_reference_id(text));
        match self {
            Self::Blank => write!(formatter, "it is empty; expected a UUID or a reference"),
            Self::LeadingZeros { text } => write!(
                formatter,
                "{text:?} is ambiguous: leading zeros are not part of an id, so it names the same payment as {:?}. If that is intended, as for a reference that was submitted before, pass --ignore-leading-zeros (in Python, ignore_leading_zeros=True); only if it was never submitted, add a prefix such as REF-",
                normalize_text(text)
            ),
            Self::InvisibleCharacter { text } => {
                let characters = describe_invisible_characters(text);
                let visible_text = text.replace(is_invisible, "");
                if visible_text.trim().is_empty() {
                    return write!(
                        formatter,
                        "{text:?} has only invisible characters ({characters}). Look up its id, {}, and keep that id if it is paid; otherwise remove them",
                        get_uuid(text)
                    );
                }
                write!(
                    formatter,
                    "{text:?} has invisible characters ({characters}), which change its id: it is {} with them and {} without them. Look up both ids and keep the paid one. If neither is paid, cancel the first and use the second",
                    get_uuid(text),
                    get_uuid(&visible_text)
                )
            }
            Self::UnsupportedCharacter { text, character } => write!(
                formatter,
                "{text:?} has {character:?}, and a change of encoding could give it another id; expected a UUID, or printable ASCII without '?'. If a change of encoding has already altered the text, restore the original first. Exactly this text has the id {}",
                get_uuid(text)
            ),
            Self::UpperCaseUrn { text } => write!(
                formatter,
                "the urn:uuid: prefix of {text:?} is not in lower case; use the UUID under which it was first submitted, which for `delmora transfer` is {}",
                get_uuid(text)
            ),
        }
    }
}

/// Returns the id of a reference that is to be signed: a UUID itself, or the hash of printable ASCII without `?`.
///
/// `0777` and `777` have one id, so the first is refused unless `ignores_leading_zeros`.
pub fn parse_reference(
    text: &str,
    ignores_leading_zeros: bool,
) -> Result<[u8; 16], ReferenceError> {
    check_characters(text)?;
    let text = text.trim();
    if text.contains(':') && !text.starts_with("urn:uuid:") && Uuid::try_parse(text).is_ok() {
        return Err(ReferenceError::UpperCaseUrn { text: text.into() });
    }
    parse_lookup_reference(text, ignores_leading_zeros)
}

/// Like [`parse_reference`], with any characters, so that whatever an earlier release paid can be looked up.
pub fn parse_lookup_reference(
    text: &str,
    ignores_leading_zeros: bool,
) -> Result<[u8; 16], ReferenceError> {
    let text = text.trim();
    if text.is_empty() {
        return Err(ReferenceError::Blank);
    }
    if !ignores_leading_zeros && has_leading_zeros(text) && Uuid::try_parse(text).is_err() {
        return Err(ReferenceError::LeadingZeros { text: text.into() });
    }
    Ok(derive_reference_id(text))
}

/// White space of any kind is accepted, because [`normalize_text`] makes it one space.
pub(crate) fn check_characters(text: &str) -> Result<(), ReferenceError> {
    if text.contains(is_invisible) {
        return Err(ReferenceError::InvisibleCharacter { text: text.into() });
    }
    let is_supported = |character: &char| {
        character.is_whitespace() || (character.is_ascii_graphic() && *character != '?')
    };
    match text.chars().find(|character| !is_supported(character)) {
        Some(character) => Err(ReferenceError::UnsupportedCharacter {
            text: text.into(),
            character,
        }),
        None => Ok(()),
    }
}

pub(crate) fn has_leading_zeros(text: &str) -> bool {
    is_integer(text) && text.len() > 1 && text.starts_with('0')
}

/// Returns whether `character` has no glyph and is not white space.
pub(crate) fn is_invisible(character: char) -> bool {
    if character.is_ascii() || character.is_control() {
        return character.is_control() && !character.is_whitespace();
    }
    CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
        || CodePointMapData::<GeneralCategory>::new().get(character) == GeneralCategory::Format
        || BLANK_SYMBOLS.contains(&character)
}

/// Lists the invisible characters of `text` as in `U+200B, U+FEFF`.
pub(crate) fn describe_invisible_characters(text: &str) -> String {
    let characters = std::collections::BTreeSet::from_iter(text.matches(is_invisible));
    let code_points = (characters.into_iter().flat_map(str::chars))
        .map(|character| format!("U+{:04X}", u32::from(character)));
    Vec::from_iter(code_points).join(", ")
}
