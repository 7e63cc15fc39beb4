//! Transfer ids that survive reordering a file and saving it with a spreadsheet.
//!
//! These derivations are a stored format: changing one would pay old files again.

use std::collections::HashMap;
use std::hash::BuildHasher;

use delmora_types::{Hash, TransferBody};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_public_assigned;
use uuid::Uuid;

/// The advice for rows whose derived ids are unsafe. New ids for submitted rows would pay them again.
pub(super) const ID_COLUMN_HINT: &str = "add an id column. Rows that were submitted before need the ids that `transfer status --output` lists for the submitted file";
/// The significant digits that spreadsheets keep.
const MAX_EXACT_DIGITS: usize = 15;
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

/// Returns the id that an `id` value names: a UUID itself, or the hash of any other reference.
///
/// `0777` and `777` have one id, so the first is refused unless `ignores_leading_zeros`.
pub fn parse_id(text: &str, ignores_leading_zeros: bool) -> Result<[u8; 16], String> {
    if let Ok(uuid) = Uuid::try_parse(text) {
        return Ok(uuid.into_bytes());
    }
    if !ignores_leading_zeros {
        check_leading_zeros(text)?;
    }
    Ok(build_uuid(&Hash::compute_in_domain(
        "delmora/v1/reference-id",
        &[normalize_text(text).as_bytes()],
    )))
}

/// Refuses a reference whose id differs between the clients or between Unicode versions.
pub(super) fn check_portability(text: &str) -> Result<(), String> {
    let is_private_use = |character| matches!(character, '\u{e000}'..='\u{f8ff}' | '\u{f0000}'..);
    let is_unassigned =
        |character: &char| !is_public_assigned(*character) && !is_private_use(*character);
    let is_urn = text.contains(':') && Uuid::try_parse(text).is_ok();
    let cause = if is_urn && !text.starts_with("urn:uuid:") {
        "its urn:uuid: prefix is not in lower case".into()
    } else if let Some(character) = text.chars().find(is_unassigned) {
        format!(
            "U+{:04X} is not an assigned Unicode character",
            u32::from(character)
        )
    } else {
        return Ok(());
    };
    Err(format!(
        "{text:?} may have another id in the Python client, because {cause}; replace it with the UUID under which it was first submitted, which for these commands is {}",
        Uuid::from_bytes(parse_id(text, true)?)
    ))
}

pub(super) fn check_leading_zeros(text: &str) -> Result<(), String> {
    if !(is_integer(text) && text.len() > 1 && text.starts_with('0')) {
        return Ok(());
    }
    Err(format!(
        "{text:?} is ambiguous: leading zeros are not part of an id, so it names the same payment as {:?}. If that is intended, as for a file that was submitted before, pass --ignore-leading-zeros; only if it was never submitted, add a prefix such as REF-",
        normalize_text(text)
    ))
}

/// Derives ids from content. Identical rows are numbered, so each is paid once in any row order.
#[derive(Default)]
pub(super) struct ContentIds {
    /// The number of rows with each content, their date, and a hash of their exact text.
    occurrences: HashMap<Hash, (u64, Option<u64>, u64)>,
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
        let text_hash = self.occurrences.hasher().hash_one(texts);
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

fn build_uuid(hash: &Hash) -> [u8; 16] {
    uuid::Builder::from_custom_bytes(std::array::from_fn(|index| hash.0[index]))
        .into_uuid()
        .into_bytes()
}

/// Removes the differences that saving can introduce: spacing, Unicode composition and leading zeros.
pub(crate) fn normalize_text(text: &str) -> String {
    if is_integer(text) {
        return format!("{:0>1}", text.trim_start_matches('0'));
    }
    let text = text.split_whitespace().collect::<Vec<_>>().join(" ");
    if text.is_ascii() {
        text
    } else {
        text.nfc().collect()
    }
}

pub(super) fn is_integer(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns whether `text` is a number in the form `1.23457E+17`, which has lost digits.
pub(super) fn is_scientific_notation(text: &str) -> bool {
    text.split_once("E+").is_some_and(|(mantissa, exponent)| {
        mantissa.splitn(2, ['.', ',']).all(is_integer) && is_integer(exponent)
    })
}

/// Returns whether a spreadsheet would read `text` as a date, time or number and save other text.
pub(super) fn is_rewritable(text: &str) -> bool {
    if is_integer(text) {
        return text.trim_start_matches('0').len() > MAX_EXACT_DIGITS;
    }
    if !text.bytes().any(|byte| byte.is_ascii_digit()) {
        return false;
    }
    let is_month = |part: &str| {
        part.len() >= 3
            && MONTHS.iter().any(|month| {
                month
                    .get(..part.len())
                    .is_some_and(|prefix| prefix.eq_ignore_ascii_case(part))
            })
    };
    let is_date_part =
        |part: &str| is_month(part) || (is_integer(part) && matches!(part.len(), 1 | 2 | 4));
    let parts = text
        .split(['-', '/', '.', ',', ':', ' '])
        .filter(|part| !part.is_empty());
    let is_date = parts.clone().all(is_date_part)
        && parts
            .filter(|part| is_integer(part) && part.len() == 4)
            .count()
            <= 1;
    is_date
        || text
            .trim_end_matches('%')
            .replace(',', ".")
            .parse::<f64>()
            .is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_text_that_spreadsheets_rewrite() {
        for text in [
            "2027-01-05",
            "05/01/2027",
            "January 2027",
            "Jan-27",
            "1.50",
            "1,50",
            "12E3",
            "+4917",
            "5%",
            "1234567890123456",
        ] {
            assert!(is_rewritable(text), "{text}");
        }
        for text in [
            "",
            "May",
            "007",
            "2027-0001",
            "INV-2027-01",
            "Salary January 2027",
            "DE02120300000000202051",
        ] {
            assert!(!is_rewritable(text), "{text}");
        }
    }
}
