//! Remembers under which deadlines expired rows were sent again.
//!
//! On the ledger, a renewal equals a separate payment with the same id and content. Only this record
//! makes its deadline one of the row's.
//!
//! `renewals/NETWORK_ID/DEBTOR-PREVIOUS_DEADLINE.v1` lists `id (16) ‖ expires_at_ms be64`.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use delmora_client::{LookupKey, Payment};
use delmora_types::{MemberId, Parameters, TransferKey};

use crate::input::{Row, compute_expiry_ms};
use crate::network::Network;
use crate::state_file::{ID_BYTES, append_entries, decode_entries, describe_failure, encode_entry};

type ExpiriesById = HashMap<[u8; ID_BYTES], Vec<u64>>;

/// The renewals that this machine has sent.
pub struct RenewalRecord {
    parameters: Parameters,
    /// Only of a network that began with protocol version 1.
    genesis_parameters: Option<Parameters>,
    directory: PathBuf,
    /// The entries of each file. They are `None` until it is read.
    files: HashMap<String, Option<ExpiriesById>>,
}

impl RenewalRecord {
    /// Lists the record of `network`. It creates no file.
    pub fn open(network: &Network) -> Result<Self> {
        let configuration = network.get_configuration();
        let directory = (network.state_directory.join("renewals"))
            .join(configuration.get_network_id().to_string());
        let genesis = network.verifier.get_genesis();
        Ok(Self {
            genesis_parameters: (genesis.get_protocol_version() == 1)
                .then(|| genesis.get_parameters().clone()),
            ..Self::open_directory(directory, configuration.get_parameters().clone())?
        })
    }

    fn open_directory(directory: PathBuf, parameters: Parameters) -> Result<Self> {
        let list_files = || match fs::read_dir(&directory) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                Ok(HashMap::new())
            }
            entries => entries?
                .map(|entry| Ok((entry?.file_name().to_string_lossy().into_owned(), None)))
                .collect::<io::Result<_>>(),
        };
        Ok(Self {
            genesis_parameters: None,
            parameters,
            files: list_files().with_context(|| describe_failure("read", &directory))?,
            directory,
        })
    }

    /// Returns the payment that `row` stands for.
    pub fn build_payment(&mut self, row: &Row) -> Result<Payment> {
        self.build_key_payment(row.get_lookup_key(), row.date_ms, row.stated_expiry_ms)
    }

    /// Returns the payment with `key`, whose expiry follows from `date_ms` or replaces that one.
    /// Protocol version 1 applied `stated_ms` however distant it was, and knew only the default window.
    pub(crate) fn build_key_payment(
        &mut self,
        key: LookupKey,
        date_ms: Option<u64>,
        stated_ms: u64,
    ) -> Result<Payment> {
        let mut payment = Payment::from(key);
        self.add_date(&mut payment, key.expires_at_ms, date_ms)?;
        if let Some((date_ms, parameters)) = date_ms.zip(self.genesis_parameters.as_ref()) {
            let former_ms = compute_expiry_ms(date_ms, 0, parameters);
            let is_other = |time_ms: &u64| *time_ms > 0 && Some(*time_ms) != key.expires_at_ms;
            (payment.implied_expiries_ms).extend(Some(former_ms).filter(is_other));
            payment.version_1_expiry_ms = Some(stated_ms).filter(is_other);
        }
        Ok(payment)
    }

    /// Adds to `payment` the expiry that `date_ms` implies, and the renewals of that one and of `expires_at_ms`.
    pub(crate) fn add_date(
        &mut self,
        payment: &mut Payment,
        expires_at_ms: Option<u64>,
        date_ms: Option<u64>,
    ) -> Result<()> {
        let implied_ms = (date_ms.map(|date_ms| compute_expiry_ms(date_ms, 0, &self.parameters)))
            .filter(|implied_ms| Some(*implied_ms) != expires_at_ms);
        payment.implied_expiries_ms.extend(implied_ms);
        for previous_ms in expires_at_ms.into_iter().chain(implied_ms) {
            for renewal_ms in self.list_renewals(payment.key.key, previous_ms)? {
                if payment.key.expires_at_ms != Some(renewal_ms)
                    && !payment.renewal_expiries_ms.contains(&renewal_ms)
                {
                    payment.renewal_expiries_ms.push(renewal_ms);
                }
            }
        }
        Ok(())
    }

    /// Returns the expiries of the renewals of `key` under `previous_ms`, and of their renewals.
    pub(crate) fn list_renewals(&mut self, key: TransferKey, previous_ms: u64) -> Result<Vec<u64>> {
        if self.files.is_empty() {
            return Ok(Vec::new());
        }
        let (mut expiries_ms, mut index) = (vec![previous_ms], 0);
        while let Some(&expiry_ms) = expiries_ms.get(index) {
            index += 1;
            let name = self.build_file_name(key, expiry_ms);
            let Some(entries) = self.files.get_mut(&name) else {
                continue;
            };
            let entries = match entries {
                Some(entries) => entries,
                None => entries.insert(read_entries(&self.directory.join(name))?),
            };
            for renewal_ms in entries.get(&key.id).into_iter().flatten() {
                if !expiries_ms.contains(renewal_ms) {
                    expiries_ms.push(*renewal_ms);
                }
            }
        }
        Ok(expiries_ms.split_off(1))
    }

    /// Returns the earliest previous deadline of each of `rows` whose own expiry is that of a recorded renewal.
    pub(crate) fn find_previous_deadlines(
        &self,
        rows: &[Row],
    ) -> Result<HashMap<TransferKey, u64>> {
        let expiries_ms: HashMap<_, _> = (rows.iter())
            .map(|row| (row.get_key(), row.unsigned.as_ref().get_expires_at_ms()))
            .collect();
        let mut deadlines_ms = HashMap::new();
        for name in self.files.keys() {
            let Some((debtor_member, previous_ms)) = parse_file_name(name) else {
                continue;
            };
            for (id, renewals_ms) in read_entries(&self.directory.join(name))? {
                let key = TransferKey { debtor_member, id };
                if (expiries_ms.get(&key)).is_some_and(|time_ms| renewals_ms.contains(time_ms)) {
                    let earliest_ms = deadlines_ms.entry(key).or_insert(previous_ms);
                    *earliest_ms = previous_ms.min(*earliest_ms);
                }
            }
        }
        Ok(deadlines_ms)
    }

    /// Durably adds the renewals among `payments`, which are about to be sent.
    pub(crate) fn append_payments<'a>(
        mut self,
        payments: impl Iterator<Item = &'a Payment>,
    ) -> Result<()> {
        let mut contents = BTreeMap::<String, Vec<u8>>::new();
        for payment in payments {
            let LookupKey { key, expires_at_ms } = payment.key;
            if let Some((previous_ms, renewal_ms)) = payment.previous_expiry_ms.zip(expires_at_ms)
                && !self.list_renewals(key, previous_ms)?.contains(&renewal_ms)
            {
                let bytes = contents.entry(self.build_file_name(key, previous_ms));
                (bytes.or_default()).extend(encode_entry(key.id, renewal_ms));
            }
        }
        (contents.iter())
            .try_for_each(|(name, bytes)| append_entries(&self.directory.join(name), bytes))
    }

    fn build_file_name(&self, key: TransferKey, expires_at_ms: u64) -> String {
        let window_ms = self.parameters.get_deduplication_window_ms();
        let deadline_ms = key.get_deadline_ms(expires_at_ms, window_ms).unwrap_or(0);
        format!("{}-{deadline_ms}.v1", key.debtor_member)
    }
}

/// Returns the debtor and the previous deadline.
fn parse_file_name(name: &str) -> Option<(MemberId, u64)> {
    let (debtor, deadline_ms) = name.strip_suffix(".v1")?.split_once('-')?;
    Some((MemberId(debtor.parse().ok()?), deadline_ms.parse().ok()?))
}

fn read_entries(path: &Path) -> Result<ExpiriesById> {
    let bytes = fs::read(path).with_context(|| describe_failure("read", path))?;
    let mut expiries_ms = HashMap::<_, Vec<_>>::new();
    for (id, expiry_ms) in decode_entries(&bytes) {
        expiries_ms.entry(id).or_default().push(expiry_ms);
    }
    Ok(expiries_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_version_1_survives_a_torn_entry_and_follows_renewals_of_renewals() {
        let state_directory = tempfile::tempdir().unwrap();
        let directory = state_directory.path().join("renewals/network");
        fs::create_dir_all(&directory).unwrap();
        let entry = [&[9; ID_BYTES][..], &2000_u64.to_be_bytes()].concat();
        fs::write(
            directory.join("7-1000.v1"),
            [&entry[..], &entry[..5]].concat(),
        )
        .unwrap();
        let open_record =
            || RenewalRecord::open_directory(directory.clone(), Parameters::new(0)).unwrap();
        let key = TransferKey {
            debtor_member: MemberId(7),
            id: [9; ID_BYTES],
        };
        let payments = [(1000, 3000), (2000, 4000)].map(|(previous_ms, renewal_ms)| Payment {
            previous_expiry_ms: Some(previous_ms),
            ..LookupKey {
                key,
                expires_at_ms: Some(renewal_ms),
            }
            .into()
        });
        open_record().append_payments(payments.iter()).unwrap();
        assert_eq!(
            open_record().list_renewals(key, 1000).unwrap(),
            [2000, 3000, 4000]
        );
    }

    #[test]
    fn a_date_names_its_deadline_under_the_window_of_the_genesis() {
        let [genesis_parameters, parameters] = [None, Some(20_000)].map(|window_ms| Parameters {
            deduplication_window_ms: window_ms,
            ..Parameters::new(0)
        });
        let mut record = RenewalRecord {
            parameters,
            genesis_parameters: Some(genesis_parameters),
            directory: PathBuf::new(),
            files: HashMap::new(),
        };
        let key = LookupKey {
            key: TransferKey {
                debtor_member: MemberId(7),
                id: [9; ID_BYTES],
            },
            expires_at_ms: Some(17_500),
        };
        let payment = record.build_key_payment(key, Some(0), 1 << 40).unwrap();
        assert_eq!(payment.implied_expiries_ms, [63 * 3_600_000]);
        assert_eq!(payment.version_1_expiry_ms, Some(1 << 40));
    }
}
