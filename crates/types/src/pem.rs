//! The boundaries of PEM sections in concatenated files.

const BEGIN_MARKER: &[u8] = b"-----BEGIN";
const END_MARKER: &[u8] = b"-----END ";
const DASHES: &[u8] = b"-----";

/// Returns the index after the first `marker` at or after `start`.
fn find_marker_end(bytes: &[u8], marker: &[u8], start: usize) -> Option<usize> {
    let mut windows = bytes.get(start..)?.windows(marker.len());
    Some(start + windows.position(|window| window == marker)? + marker.len())
}

/// Splits off the first section of `content`, which may be incomplete, or the bytes before it.
///
/// A PEM parser skips a section that does not start a line, as after `cat` of a file without a
/// final newline, or with a byte order mark. It must therefore get each section alone.
pub fn split_first_part(content: &[u8]) -> (&[u8], &[u8]) {
    let next_start = find_marker_end(content, BEGIN_MARKER, 1)
        .map_or(content.len(), |end| end - BEGIN_MARKER.len());
    let part = &content[..next_start];
    let section_end = find_marker_end(part, END_MARKER, 0)
        .and_then(|label_start| find_marker_end(part, DASHES, label_start));
    content.split_at(section_end.unwrap_or(next_start))
}

/// Returns whether `part` starts like a section.
pub fn is_section(part: &[u8]) -> bool {
    part.starts_with(BEGIN_MARKER)
}

/// Returns `content` with each section on lines of its own.
pub fn separate_sections(mut content: &[u8]) -> Vec<u8> {
    let mut separated = Vec::new();
    while !content.is_empty() {
        let (part, rest) = split_first_part(content);
        separated.extend([part, b"\n"].concat());
        content = rest;
    }
    separated
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sections_are_separated_from_marks_text_and_each_other() {
        let section = "-----BEGIN A-----\nAA==\n-----END A-----";
        let truncated = "-----BEGIN A-----\nA";
        let content = format!("\u{feff}{section}{section}text{truncated}{section}");
        let expected = format!("\u{feff}\n{section}\n{section}\ntext\n{truncated}\n{section}\n");
        assert_eq!(separate_sections(content.as_bytes()), expected.as_bytes());
    }
}
