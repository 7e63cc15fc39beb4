//! Text that was decoded with the wrong encoding, and so has another id than its original.
//!
//! The rules that do not depend on `--encoding` are also in the Python client's `misdecoding.py`.

use encoding_rs::{Encoding, UTF_8, WINDOWS_1252};

/// What follows a letter in ordinary text such as `JOSÉ’S` and `VÝŠE`, whose bytes are also UTF-8.
const ORDINARY_SUFFIXES: &str = "\u{a0}\u{ad}’“”–—…®™©´·ŠŽšž";

/// Returns the evidence that `text`, from a file in `encoding`, is misdecoded.
/// `text` must be untrimmed, because the last byte of a character can decode to a no-break space.
pub(super) fn describe_misdecoding(text: &str, encoding: &'static Encoding) -> Option<String> {
    if text.is_ascii() {
        return None;
    }
    if text.contains(char::REPLACEMENT_CHARACTER) {
        return Some("has U+FFFD in place of a character that a program could not decode".into());
    }
    let original = restore_windows_1252(text).or_else(|| restore_declared(text, encoding))?;
    Some(format!(
        "looks like the UTF-8 of {original:?}, read in another encoding"
    ))
}

/// Also covers ISO 8859-1, whose control characters stand for their own bytes.
fn restore_windows_1252(text: &str) -> Option<String> {
    let encode_character = |character: char| {
        u8::try_from(character).ok().or_else(|| {
            let mut buffer = [0; 4];
            let (bytes, _, is_unmappable) = WINDOWS_1252.encode(character.encode_utf8(&mut buffer));
            (!is_unmappable).then(|| bytes[0])
        })
    };
    let is_ordinary = |run: &str| match Vec::from_iter(run.chars())[..] {
        [] | ['Å', '–'] => true,
        // As UTF-8, these are no words: an isolated Syriac, Thaana or N'Ko character, a Hebrew
        // final letter, or a rare or unassigned code point.
        ['Ü'..='ß', _] | ['×', '£' | '¥'] | ['×' | 'Ø', '€' | '¼'..='¾'] => true,
        // These are the Romanian `ș` and `Ț`, and the Azerbaijani `ə`.
        ['È', '™' | 'š'] | ['É', '™'] => false,
        ['á' | 'é', first, second] => {
            ORDINARY_SUFFIXES.contains(first) && ORDINARY_SUFFIXES.contains(second)
        }
        // `Î` and `Ð` start the Greek and Cyrillic capitals.
        [letter @ 'Æ'..='ß', suffix] => {
            !"ÎÐ".contains(letter) && ORDINARY_SUFFIXES.contains(suffix)
        }
        _ => false,
    };
    let bytes = text.chars().map(encode_character).collect::<Option<_>>()?;
    let original = String::from_utf8(bytes).ok()?;
    let mut runs = text.split(|character: char| character.is_ascii());
    (!runs.all(is_ordinary)).then_some(original)
}

/// Short text in a legacy encoding is often valid UTF-8 by chance, but then of another script.
fn restore_declared(text: &str, encoding: &'static Encoding) -> Option<String> {
    if encoding.output_encoding() == UTF_8 {
        return None;
    }
    let original = String::from_utf8(encoding.encode(text).0.into_owned()).ok()?;
    let (_, _, is_unmappable) = encoding.encode(&original);
    // East Asian encodings include Greek and Cyrillic, so any character of two bytes can be chance.
    let is_significant =
        encoding.is_single_byte() || original.chars().any(|character| character.len_utf8() > 2);
    (!is_unmappable && is_significant).then_some(original)
}
