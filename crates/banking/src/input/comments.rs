//! Rows that may be commented out. CSV has no comments, and `#1001` is a usual reference.

use std::iter::successors;

const COMMENT_MARKERS: [&str; 2] = ["#", "//"];

/// Returns `text` without its first comment marker, or `None` if it does not start with one.
pub(crate) fn strip_comment_marker(text: &str) -> Option<&str> {
    (COMMENT_MARKERS.iter()).find_map(|marker| text.trim_start().strip_prefix(marker))
}

/// Markers before a quotation mark are never part of a value, so they exceed the count of any other row.
fn count_markers(text: &str) -> usize {
    let rests = successors(strip_comment_marker(text), |rest| {
        strip_comment_marker(rest)
    });
    match rests.enumerate().last() {
        Some((_, rest)) if rest.trim_start().starts_with('"') => usize::MAX,
        Some((index, _)) => index + 1,
        None => 0,
    }
}

/// Finds the rows that start with more comment markers than another row of their file.
#[derive(Default)]
pub(super) struct CommentCheck {
    /// The line and the marker count of each row that has an unquoted marker.
    marked_rows: Vec<(u64, usize)>,
    min_marker_count: Option<usize>,
}

impl CommentCheck {
    /// `source` is the row as the file has it, with its quotation marks.
    pub fn add_row(&mut self, line: u64, source: &str) {
        let quoted = source.trim_start().strip_prefix('"');
        let count = count_markers(quoted.unwrap_or(source));
        self.min_marker_count = Some(self.min_marker_count.unwrap_or(count).min(count));
        if count > 0 && quoted.is_none() {
            self.marked_rows.push((line, count));
        }
    }

    pub fn iter_errors(&self) -> impl Iterator<Item = (u64, String)> {
        let message = "the row may be commented out, but CSV has no comments. To skip it, delete it. If the marker is part of its first value, quote that value";
        (self.marked_rows.iter())
            .filter(|(_, count)| *count == usize::MAX || Some(*count) > self.min_marker_count)
            .map(|(line, _)| (*line, message.into()))
    }
}
