//! Byte order marks, line endings, and text in CSV cells.

use std::borrow::Cow;

const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// Editors put it before UTF-8 text.
pub(crate) const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub(crate) fn strip_byte_order_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes)
}

/// Converts to one line ending, so that line numbers and multi-line text do not depend on the platform.
pub(crate) fn normalize_line_endings(text: Cow<'_, str>) -> Cow<'_, str> {
    if text.contains('\r') {
        text.replace("\r\n", "\n").replace('\r', "\n").into()
    } else {
        text
    }
}

/// Like [`normalize_line_endings`], for the bytes of an encoding that extends ASCII.
pub(crate) fn normalize_line_endings_in_place(bytes: &mut [u8]) -> &mut [u8] {
    let (mut length, mut start) = (0, 0);
    while let Some(offset) = memchr::memchr(b'\r', &bytes[start..]) {
        bytes.copy_within(start..start + offset, length);
        (start, length) = (start + offset + 1, length + offset);
        if bytes.get(start) != Some(&b'\n') {
            bytes[length] = b'\n';
            length += 1;
        }
    }
    bytes.copy_within(start.., length);
    length += bytes.len() - start;
    &mut bytes[..length]
}

/// Makes `text` safe as a CSV cell: an apostrophe precedes whatever a spreadsheet could evaluate, and
/// control characters other than tab and line breaks become U+FFFD.
///
/// A spreadsheet that splits on semicolons or tabs ignores the quoting of a comma-separated file, so
/// a cell can also start after one of those or after a line break.
pub fn escape_cell(text: &str) -> Cow<'_, str> {
    let is_plain = |byte: u8| (b' '..=b'~').contains(&byte) && byte != b';';
    if text.bytes().all(is_plain)
        && text
            .bytes()
            .next()
            .is_none_or(|byte| byte.is_ascii_alphanumeric())
    {
        return text.into();
    }
    let mut escaped = String::with_capacity(text.len() + 1);
    for segment in text.split_inclusive([';', '\t', '\r', '\n']) {
        if segment
            .trim_start_matches(|character: char| character.is_whitespace() || character == '"')
            .starts_with(FORMULA_PREFIXES)
        {
            escaped.push('\'');
        }
        let is_unprintable =
            |character: char| character.is_control() && !matches!(character, '\t' | '\r' | '\n');
        escaped.push_str(&segment.replace(is_unprintable, "\u{fffd}"));
    }
    escaped.into()
}

/// Returns text that [`escape_cell`] turns into `escaped`, and that is no longer than the original.
pub(crate) fn unescape_cell(escaped: &str) -> String {
    let unescape_segment = |segment: &str| {
        let text = segment
            .strip_prefix('\'')
            .filter(|text| escape_cell(text) == segment);
        text.unwrap_or(segment).replace('\u{fffd}', "\u{1}")
    };
    escaped
        .split_inclusive([';', '\t', '\r', '\n'])
        .map(unescape_segment)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_formulas_at_every_possible_cell_start() {
        for (text, expected) in [
            ("Invoice 7 = paid", "Invoice 7 = paid"),
            ("=1+1", "'=1+1"),
            ("  @SUM(A1)", "'  @SUM(A1)"),
            ("\t-2", "\t'-2"),
            ("a;=1;\"+2", "a;'=1;'\"+2"),
            ("a\n＝1", "a\n'＝1"),
            ("\0=1\x1b[2J", "\u{fffd}=1\u{fffd}[2J"),
        ] {
            assert_eq!(escape_cell(text), expected);
        }
    }
}
