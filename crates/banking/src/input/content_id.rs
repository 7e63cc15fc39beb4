//! The ids of rows without one, which survive reordering a file and saving it with a spreadsheet.
//!
//! The derivation is a stored format: changing it would pay old files again.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

use delmora_types::{Hash, TransferBody};

use super::options::InputOptions;
use crate::reference::{
    build_uuid, describe_invisible_characters, has_leading_zeros, is_invisible, normalize_text,
};

/// The advice for rows whose derived ids are unsafe. New ids for submitted rows would pay them again.
pub(super) const ID_COLUMN_HINT: &str = "add an id column. Rows that were submitted before need the ids that `transfer status --output` lists for the submitted file";

/// Refuses a name that gives other ids than one that looks alike, or the same ids as another.
pub(super) fn check_batch_name(name: &str, options: &InputOptions) -> Result<(), String> {
    if !options.is_lookup && name.contains(is_invisible) {
        return Err(format!(
            "{name:?} has invisible characters ({}), which change the id of every row. Look the file up with `delmora transfer status --output` under this name. If a row is paid or pending, add the listed ids to the file as an id column; otherwise remove those characters",
            describe_invisible_characters(name)
        ));
    }
    if !options.ignores_leading_zeros && has_leading_zeros(name) {
        return Err(format!(
            "{name:?} is ambiguous: leading zeros are not part of a name, so it names the same file as {:?}. If that is intended, pass --ignore-leading-zeros",
            normalize_text(name)
        ));
    }
    Ok(())
}

/// Refuses an invisible character in a `text` that determines an id. Joiners, direction marks and variation
/// selectors beside other characters than ASCII are spelling, as in Persian and emoji, and the batch marker covers them.
pub(super) fn check_content_text(text: &str) -> Result<(), String> {
    let is_script = |neighbor: Option<char>| {
        neighbor.is_some_and(|neighbor| {
            !neighbor.is_ascii() && !neighbor.is_whitespace() && !is_invisible(neighbor)
        })
    };
    let is_stray = |(offset, matched): (usize, &str)| {
        let is_mark = matched
            .starts_with(|mark| matches!(mark, '\u{200c}'..='\u{200f}' | '\u{fe00}'..='\u{fe0f}'));
        !is_mark
            || !(is_script(text[..offset].chars().next_back())
                || is_script(text[offset + matched.len()..].chars().next()))
    };
    if !text.match_indices(is_invisible).any(is_stray) {
        return Ok(());
    }
    Err(format!(
        "{text:?} has invisible characters ({}), which change the row's id. Look the file up with `delmora transfer status --output`, with and without them. If a row is paid or pending with them, add an id column in which each row has its paid or pending id, or else its id without them; otherwise remove them",
        describe_invisible_characters(text)
    ))
}

/// Derives ids from content. Identical rows are numbered, so each is paid once in any row order.
#[derive(Default)]
pub(super) struct ContentIds {
    /// The number of rows with each content, their date, and a hash of their exact text.
    occurrences: BTreeMap<Hash, (u64, Option<u64>, u64)>,
    hasher: RandomState,
}

impl ContentIds {
    /// The expiry is left out, so extending it never creates a second transfer.
    pub fn derive_id(
        &mut self,
        body: &TransferBody,
        batch_id: &str,
        date_ms: Option<u64>,
        is_lookup: bool,
    ) -> Result<[u8; 16], String> {
        let content_hash = hash_content(body, batch_id);
        let texts = [
            &body.debtor_account,
            &body.creditor_account,
            &body.remittance,
        ];
        let text_hash = self.hasher.hash_one(texts);
        let (occurrence_count, first_date_ms, first_text_hash) = self
            .occurrences
            .entry(content_hash)
            .or_insert((0, date_ms, text_hash));
        // Reordering such rows would give a paid id a later deadline.
        if *first_date_ms != date_ms {
            return Err(format!(
                "an earlier row differs only in its date; {ID_COLUMN_HINT}"
            ));
        }
        // Reordering such rows would exchange their ids.
        if *first_text_hash != text_hash && !is_lookup {
            return Err(format!(
                "an earlier row differs only in the leading zeros, spacing or Unicode composition of an account or the remittance, so their ids depend on their order; {ID_COLUMN_HINT}"
            ));
        }
        *occurrence_count += 1;
        Ok(build_content_id(&content_hash, *occurrence_count))
    }
}

/// Iterates over the ids of the first, second and later rows of `batch_id` with the content of `body`.
pub(crate) fn iter_content_ids(
    body: &TransferBody,
    batch_id: &str,
) -> impl Iterator<Item = [u8; 16]> + use<> {
    let content_hash = hash_content(body, batch_id);
    (1..).map(move |occurrence| build_content_id(&content_hash, occurrence))
}

fn hash_content(body: &TransferBody, batch_id: &str) -> Hash {
    let mut content = Vec::with_capacity(256);
    content.extend(body.debtor_member.0.to_be_bytes());
    content.extend(body.creditor_member.0.to_be_bytes());
    content.extend(body.amount_minor.to_be_bytes());
    for text in [
        batch_id,
        &body.currency,
        &body.debtor_account,
        &body.creditor_account,
        &body.remittance,
    ] {
        let text = normalize_text(text);
        content.extend((text.len() as u32).to_be_bytes());
        content.extend(text.as_bytes());
    }
    Hash::compute(&[&content])
}

fn build_content_id(content_hash: &Hash, occurrence: u64) -> [u8; 16] {
    build_uuid(&Hash::compute_in_domain(
        "delmora/v1/content-id",
        &[&content_hash.0, &occurrence.to_be_bytes()],
    ))
}
