//! Quoted values after a padded delimiter, as in `1, "A"`. The CSV reader keeps their quotation marks,
//! and earlier releases derived ids from them, but a spreadsheet removes them.

use std::borrow::Cow;

use uuid::Uuid;

use super::column::{Column, TEXT_COLUMNS};
use super::content_id::ID_COLUMN_HINT;
use crate::reference::{check_characters, derive_reference_id};

/// Returns the value of a field that the reader took as unquoted. One that determines the id never changes.
pub(super) fn unquote_padded_value(
    column: Column,
    value: &str,
    has_id: bool,
    is_lookup: bool,
) -> Result<Cow<'_, str>, String> {
    let (name, text) = (column.get_name(), value.trim());
    let Some(rest) = text.strip_prefix('"') else {
        return Ok(value.into());
    };
    let determines_id = column == Column::Id || (!has_id && TEXT_COLUMNS.contains(&column));
    let content =
        (rest.strip_suffix('"')).filter(|content| !content.replace("\"\"", "").contains('"'));
    match content {
        Some(content) if !determines_id => Ok(content.replace("\"\"", "\"").into()),
        _ if is_lookup => Ok(value.into()),
        _ if determines_id => {
            let advice = match column {
                Column::Id => {
                    check_characters(text).map_err(|error| format!("{name}: {error}"))?;
                    format!(
                        "replace the value and its marks with {}, which is the same id",
                        Uuid::from_bytes(derive_reference_id(text))
                    )
                }
                _ => ID_COLUMN_HINT.into(),
            };
            Err(format!(
                "{name}: after a space, the quotation marks of {text:?} are part of the id, and a spreadsheet would remove them. Only if the row was never submitted, remove the space; otherwise {advice}"
            ))
        }
        _ if text.matches('"').count() % 2 == 1 => Err(format!(
            "{name}: the quotation mark of {text:?} follows a space, so it does not enclose a delimiter or a line break; remove that space"
        )),
        _ => Ok(value.into()),
    }
}
