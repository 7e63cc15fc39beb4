//! The options of a transfer file.

use delmora_types::MemberId;

use crate::amount::DecimalSeparator;

/// How to interpret a file.
#[derive(Clone, Debug, Default)]
pub struct InputOptions {
    /// The debtor of rows without `debtor_member`.
    pub member: Option<MemberId>,
    /// The identity of a file whose rows have no ids. An empty one names a file that was paid
    /// before an identity was required.
    pub batch_id: Option<String>,
    /// The date of rows without one, in Unix milliseconds.
    pub date_ms: Option<u64>,
    /// The date that the rows had before. `date_ms` replaces it in a `date` column.
    pub previous_date_ms: Option<u64>,
    /// Resolves amounts such as `1,234`.
    pub decimal_separator: Option<DecimalSeparator>,
    /// A WHATWG encoding label for files without a byte order mark. The default is UTF-8.
    pub encoding: Option<String>,
    /// Columns to skip. Any other unknown column is an error, since it may be a misspelled one.
    pub ignored_columns: Vec<String>,
    /// Accepts numeric references with leading zeros, which have the id of the same number without them.
    pub ignores_leading_zeros: bool,
    /// Nothing is signed for the rows, so they may be an export and have any currency code.
    pub is_lookup: bool,
    /// The rows are to be paid, so an `expires_at_ms` that their date does not allow is an error.
    pub is_submission: bool,
    /// See [`delmora_client::ClientConfig::has_unique_ids`].
    pub has_unique_ids: bool,
    /// The rows are compared with a range, so there may be none, and an id may repeat under another expiry.
    pub is_comparison: bool,
    /// The rows of other debtors than `member` were received, so `date_ms` does not apply to them.
    pub includes_incoming: bool,
    /// The rows are compared with stored blocks, in which members can join that are not known yet.
    pub accepts_unknown_members: bool,
    /// The file is refused unless it has this many rows.
    pub expected_row_count: Option<usize>,
    /// The file is refused unless its amounts, in major units of any currency, have this sum.
    pub control_sum: Option<String>,
}
