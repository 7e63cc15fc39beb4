//! The options of a submission.

/// How rows relate to earlier runs.
#[derive(Clone, Debug, Default)]
pub struct SubmitOptions {
    /// The name from which the ids were derived, if the file has none.
    pub batch_id: Option<String>,
    /// Sends only the rows that provably expired under this date.
    pub previous_date_ms: Option<u64>,
    /// Pays a row although its id was used under another date, once the ledger has forgotten that use.
    pub reuses_ids: bool,
}
