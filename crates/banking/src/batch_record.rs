//! Remembers which rows were sent under each batch id, and with which dates.
//!
//! A row without an id gets one from its content, so the ledger cannot tell an edited row from a
//! new payment. The record can: an edit removes one id and adds another.
//!
//! `NAME.v2` lists `id (16) ‖ date_ms be64`. `NAME.v1` lists only ids, and is only read.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use delmora_types::{Hash, TransferKey};

use crate::error::{InvalidInput, OutcomeOpen};
use crate::input::Row;
use crate::network::Network;
use crate::reference::normalize_text;
use crate::submit::SubmitOptions;
use crate::time::TimeMs;

const ID_BYTES: usize = 16;
const ENTRY_BYTES: usize = ID_BYTES + size_of::<u64>();
/// The `date_ms` of a row that protocol version 1 paid without a record. That version forgets no id, so
/// any date is valid. Such a row reveals an edit.
const UNRECORDED_DATE_MS: u64 = u64::MAX;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) const EDIT_REMEDY: &str = "an edited row would be paid beside its original. Nothing was sent; put a row into a file with a new --batch-id only if every version of it, edited or not, expired or was never submitted";

/// The latest date under which an id was sent.
#[derive(Clone, Copy, PartialEq)]
enum RecordedDate {
    Exactly(u64),
    /// A record of version 1 has no dates, but no row is sent before its date.
    AtMost(u64),
}

/// The record of one batch, locked against other runs until it is dropped.
pub(crate) struct BatchRecord<'a> {
    batch_id: &'a str,
    path: PathBuf,
    file: File,
    /// The length of the file without a torn entry.
    byte_count: usize,
    dates: HashMap<[u8; ID_BYTES], RecordedDate>,
}

impl<'a> BatchRecord<'a> {
    pub async fn open(network: &Network, batch_id: &'a str, rows: &[Row]) -> Result<Self> {
        ensure!(
            !batch_id.trim().is_empty(),
            InvalidInput("an empty --batch-id only looks up a file that was paid without one; to pay the rest of that file, submit its --dry-run output".into())
        );
        let directory = network.state_directory.join("batches");
        let lowest_debtor = rows.iter().map(|row| row.get_key().debtor_member.0).min();
        let build_path = |name: &str, extension| {
            let hash = Hash::compute(&[
                &network.get_configuration().get_network_id().0,
                &lowest_debtor.unwrap_or_default().to_be_bytes(),
                name.as_bytes(),
            ]);
            directory.join(format!("{hash}.{extension}"))
        };
        // Names that yield the same ids share a record.
        let path = build_path(&normalize_text(batch_id), "v2");
        let read_record = async || {
            fs::create_dir_all(&directory)?;
            let mut file = File::options()
                .read(true)
                .append(true)
                .create(true)
                .open(&path)?;
            // A blocking wait would also block the command's handling of SIGINT.
            while let Err(error) = file.try_lock() {
                match error {
                    TryLockError::WouldBlock => tokio::time::sleep(LOCK_POLL_INTERVAL).await,
                    TryLockError::Error(error) => return Err(error.into()),
                }
            }
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            let (entries, _torn_entry) = bytes.as_chunks::<ENTRY_BYTES>();
            let mut dates = read_version_1(&build_path(batch_id, "v1"))?;
            for entry in entries {
                let (id, date) = entry.split_at(ID_BYTES);
                let date_ms = u64::from_be_bytes(date.try_into()?);
                dates.insert(id.try_into()?, RecordedDate::Exactly(date_ms));
            }
            anyhow::Ok(Self {
                batch_id,
                path: path.clone(),
                file,
                byte_count: size_of_val(entries),
                dates,
            })
        };
        (read_record().await.with_context(|| describe_failure(&path)))
            .with_context(OutcomeOpen::before_sending)
    }

    pub fn contains_id(&self, row: &Row) -> bool {
        self.dates.contains_key(&row.get_key().id)
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = [u8; ID_BYTES]> {
        self.dates.keys().copied()
    }

    /// Fails if `rows` replace recorded rows. A row in `paid_keys` is not new, whichever machine sent it.
    pub fn check_new_rows(&self, rows: &[Row], paid_keys: &HashSet<TransferKey>) -> Result<()> {
        let batch_id = self.batch_id;
        let missing_count =
            self.dates.len() - rows.iter().filter(|row| self.contains_id(row)).count();
        let is_new = |row: &&Row| !self.contains_id(row) && !paid_keys.contains(&row.get_key());
        if let Some(row) = rows.iter().find(is_new)
            && missing_count > 0
        {
            bail!(InvalidInput(format!(
                "line {} is new, and {missing_count} rows that were submitted under --batch-id {batch_id:?} are missing: {EDIT_REMEDY}",
                row.line
            )));
        }
        Ok(())
    }

    /// Fails if one of `rows` has a later date than the recorded one, without a previous date from
    /// which the search for other uses covers that.
    pub fn check_dates(&self, rows: &[Row], options: &SubmitOptions) -> Result<()> {
        let batch_id = self.batch_id;
        for row in rows.iter().filter(|_| !options.reuses_ids) {
            let (date_ms, previous_ms) = (row.date_ms.unwrap_or(0), options.previous_date_ms);
            // An earlier date repeats a run from before a renewal, which cannot pay: its deadline has passed.
            let recorded = match self.dates.get(&row.get_key().id) {
                Some(&RecordedDate::Exactly(recorded_ms))
                    if previous_ms.unwrap_or(date_ms) > recorded_ms =>
                {
                    format!("with the date {}", TimeMs(recorded_ms))
                }
                Some(&RecordedDate::AtMost(time_ms))
                    if previous_ms.unwrap_or(date_ms) > time_ms =>
                {
                    format!("before {}", TimeMs(time_ms))
                }
                _ => continue,
            };
            bail!(InvalidInput(format!(
                "line {} was submitted under --batch-id {batch_id:?} {recorded}. Nothing was sent; keep its date, or pass it as --previous-date to pay the rows that expired, or give a new payment a new --batch-id",
                row.line
            )));
        }
        Ok(())
    }

    /// Fails if a file has both `payable_rows` and `paid_rows`, which protocol version 1 paid. That version has
    /// no statements, so nothing shows whether those were paid beside an edit of a payable row.
    pub fn check_version_1_rows(&self, paid_rows: &[&Row], payable_rows: &[&Row]) -> Result<()> {
        let first_line = paid_rows.iter().map(|row| row.line).min();
        let Some(line) = first_line.filter(|_| !payable_rows.is_empty()) else {
            return Ok(());
        };
        // Release 0.1 or another machine may have sent a row that the record lacks.
        bail!(OutcomeOpen(format!(
            "this run sent nothing, because line {line} was paid under --batch-id {:?} in protocol version 1, whose batches cannot be listed, and an edited row would be paid beside its original. Only if no machine submitted another version of an unpaid row, save the --dry-run output of the file under its first date, which has the same ids, and submit that instead, without --batch-id",
            self.batch_id
        )))
    }

    /// Durably adds `rows`, which are about to be sent.
    pub fn append_rows(self, rows: &[&Row]) -> Result<()> {
        self.append_entries(rows, |row| row.date_ms.unwrap_or(0))
    }

    /// Durably adds those of `paid_rows`, which protocol version 1 paid, that the record lacks.
    pub fn append_version_1_rows(self, mut paid_rows: Vec<&Row>) -> Result<()> {
        paid_rows.retain(|row| !self.contains_id(row));
        self.append_entries(&paid_rows, |_| UNRECORDED_DATE_MS)
    }

    fn append_entries(mut self, rows: &[&Row], get_date_ms: fn(&Row) -> u64) -> Result<()> {
        let mut bytes = Vec::new();
        for row in rows {
            let (id, date_ms) = (row.get_key().id, get_date_ms(row));
            if self.dates.get(&id) != Some(&RecordedDate::Exactly(date_ms)) {
                bytes.extend(id.into_iter().chain(date_ms.to_be_bytes()));
            }
        }
        let mut append_bytes = || {
            self.file.set_len(self.byte_count as u64)?;
            self.file.write_all(&bytes)?;
            self.file.sync_all()?;
            File::open(self.path.with_file_name("."))?.sync_all()
        };
        append_bytes().with_context(|| describe_failure(&self.path))
    }
}

fn read_version_1(path: &Path) -> Result<HashMap<[u8; ID_BYTES], RecordedDate>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(HashMap::new()),
        result => result?,
    };
    let modified_ms = path
        .metadata()?
        .modified()?
        .duration_since(UNIX_EPOCH)?
        .as_millis();
    let date = RecordedDate::AtMost(modified_ms.try_into()?);
    let (ids, _torn_id) = bytes.as_chunks::<ID_BYTES>();
    Ok(ids.iter().map(|id| (*id, date)).collect())
}

fn describe_failure(path: &Path) -> String {
    format!("cannot update {} in state_directory", path.display())
}

#[cfg(test)]
mod tests {
    use delmora_client::{ClientConfig, ProofVerifier};
    use delmora_types::{Genesis, MemberId};

    use super::*;
    use crate::input::{InputOptions, TransferFile};

    /// Release 0.2.0 paid the sample's file as `payroll`, and release 0.3.0 as `bonus`.
    #[tokio::test]
    async fn stored_records_of_both_versions_list_their_rows() {
        let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/upgraded-v3");
        let state_directory = tempfile::tempdir().unwrap();
        let record_directory = state_directory.path().join("batches");
        fs::create_dir(&record_directory).unwrap();
        for entry in sample.join("state/batches").read_dir().unwrap() {
            let entry = entry.unwrap();
            fs::copy(entry.path(), record_directory.join(entry.file_name())).unwrap();
        }
        let genesis = Genesis::load(sample.join("genesis.json")).unwrap();
        let network = Network {
            verifier: ProofVerifier::new(genesis.clone()).into(),
            client_config: ClientConfig::new(Vec::new()),
            member_keys: Vec::new(),
            state_directory: state_directory.path().into(),
        };
        let read_dates = async |batch_id: &str| {
            let options = InputOptions {
                member: Some(MemberId(1)),
                batch_id: Some(batch_id.into()),
                is_lookup: true,
                ..InputOptions::default()
            };
            let file = TransferFile::read(&sample.join("payroll.csv"), &genesis, &options).unwrap();
            let record = BatchRecord::open(&network, batch_id, &file.rows)
                .await
                .unwrap();
            Vec::from_iter(
                file.rows
                    .iter()
                    .map(|row| match record.dates[&row.get_key().id] {
                        RecordedDate::Exactly(date_ms) => Some(TimeMs(date_ms)),
                        RecordedDate::AtMost(_) => None,
                    }),
            )
        };
        assert_eq!(read_dates("payroll").await, [None; 2]);
        let date = "2027-01-08T11:44:33Z".parse().unwrap();
        assert_eq!(read_dates("bonus").await, [Some(date); 2]);
    }
}
