//! A mock chain whose timestamps cross deduplication windows, and the commands of a machine without local state.

use std::collections::BTreeMap;

use delmora_banking::input::Row;
use delmora_banking::results::{ResultPaths, ResultWriter, Summary};
use delmora_banking::row_result::{IdQuery, RowStatus};
use delmora_banking::status::look_up_rows;
use delmora_banking::submit::{cancel_rows, submit_rows};
use delmora_client::sign_transfers;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Outcome, Parameters, Slot, TransferBody};

use super::*;

pub const HEADER: &str = "id,creditor_member,amount,currency\n";
pub const BATCH_HEADER: &str = "creditor_member,amount,currency\n";
/// A row's deadline has passed, and its id can still be used.
pub const OPEN_EXPIRED: RowStatus = RowStatus::Expired { is_final: false };
const BATCH_ID: &str = "payroll";

/// Ages are in tenths of a deduplication window before `now_ms`. A text with [`BATCH_HEADER`] has a `--batch-id`.
pub struct Fixture {
    pub mock: MockNetwork,
    pub network: Network,
    pub paths: ResultPaths,
    now_ms: u64,
}

pub fn convert_age_to_ms(age: u64) -> u64 {
    age * Parameters::new(0).get_deduplication_window_ms() / 10
}

pub fn get_batch_id(text: &str) -> Option<&'static str> {
    text.contains(BATCH_HEADER.trim_end())
        .then_some(BATCH_ID)
        .filter(|_| !text.starts_with("id"))
}

impl Fixture {
    pub fn connect_mock(mock: MockNetwork) -> Self {
        Self {
            network: connect_network(&mock),
            mock,
            paths: ResultPaths::default(),
            now_ms: get_unix_time_ms(),
        }
    }

    /// Starts an empty chain that is ten windows old.
    pub async fn start() -> Self {
        Self::start_with_payments("", 100).await
    }

    /// Starts a chain on which `text`, unless it is empty, was paid at `age` with that time as its date.
    pub async fn start_with_payments(text: &str, age: u64) -> Self {
        let fixture = Self::connect_mock(
            MockNetwork::start_in_past(4, convert_age_to_ms(age.max(100))).await,
        );
        if !text.is_empty() {
            fixture.pay_text(text, age).await;
        }
        fixture.mock.set_lag_ms(0).await;
        fixture
    }

    /// Advances the chain to `age`, and pays `text` with that time as its date, without a marker.
    pub async fn pay_text(&self, text: &str, age: u64) {
        self.mock.set_lag_ms(convert_age_to_ms(age)).await;
        let rows = self.parse_rows(text, age, None);
        let bodies = rows.iter().map(|row| row.unsigned.as_ref().to_body());
        let keys = &self.mock.keys;
        let transfers = sign_transfers(bodies, &keys.genesis, |_| &keys.member_keys[0].secret_key);
        let transfers: Vec<_> = transfers.into_iter().map(Result::unwrap).collect();
        self.mock.finalize_transfers(&transfers).await;
    }

    pub fn get_date_ms(&self, age: u64) -> u64 {
        self.now_ms - convert_age_to_ms(age)
    }

    pub fn parse_file(&self, text: &str, age: u64, previous_age: Option<u64>) -> TransferFile {
        let options = InputOptions {
            date_ms: Some(self.get_date_ms(age)),
            previous_date_ms: previous_age.map(|age| self.get_date_ms(age)),
            batch_id: get_batch_id(text).map(Into::into),
            ..get_default_options()
        };
        TransferFile::parse(text.as_bytes(), &self.mock.keys.genesis, &options).unwrap()
    }

    pub fn parse_rows(&self, text: &str, age: u64, previous_age: Option<u64>) -> Vec<Row> {
        self.parse_file(text, age, previous_age).rows
    }

    /// Returns the arguments of `--id` for the row at `index` of `text`.
    pub fn build_query(&self, text: &str, index: usize, age: u64) -> IdQuery {
        let row = self.parse_rows(text, age, None).remove(index);
        IdQuery {
            reference: row.reference.into(),
            key: (&row.unsigned).into(),
            date_ms: row.date_ms,
        }
    }

    pub fn create_writer(&self) -> ResultWriter {
        ResultWriter::create(&self.network, &self.paths, 0).unwrap()
    }

    pub async fn submit_text(&self, text: &str, age: u64) -> anyhow::Result<Summary> {
        let rows = self.parse_rows(text, age, None);
        submit_rows(
            &self.network,
            &rows,
            get_batch_id(text),
            self.create_writer(),
        )
        .await
    }

    pub async fn renew_text(
        &self,
        text: &str,
        age: u64,
        previous_age: u64,
    ) -> anyhow::Result<Summary> {
        let rows = self.parse_rows(text, age, Some(previous_age));
        submit_rows(
            &self.network,
            &rows,
            get_batch_id(text),
            self.create_writer(),
        )
        .await
    }

    pub async fn cancel_text(&self, text: &str, age: u64) -> anyhow::Result<Summary> {
        let rows = self.parse_rows(text, age, None);
        cancel_rows(
            &self.network,
            &rows,
            get_batch_id(text),
            self.create_writer(),
        )
        .await
    }

    pub async fn look_up_text(&self, text: &str, age: u64) -> anyhow::Result<Summary> {
        look_up_rows(
            &self.network,
            &self.parse_rows(text, age, None),
            self.create_writer(),
        )
        .await
    }

    pub fn count_sent_transfers(&self) -> usize {
        (0..4)
            .map(|index| self.mock.count_submissions(index).1)
            .sum()
    }

    /// Returns the sorted amounts, in major units, of the transfers that took effect.
    pub async fn list_paid_amounts(&self) -> Vec<u64> {
        let bodies = list_applied_bodies(&self.mock).await;
        let mut amounts = Vec::from_iter(bodies.iter().map(|body| body.amount_minor / 100));
        amounts.sort_unstable();
        amounts
    }
}

pub async fn list_applied_bodies(mock: &MockNetwork) -> Vec<TransferBody> {
    let mut bodies = Vec::new();
    for slot in 1..=mock.get_finalized_slot().0 {
        let block = mock.wait_for_block(Slot(slot)).await;
        let applied = block
            .iter_outcomes()
            .filter(|(_, outcome)| *outcome == Outcome::Applied);
        bodies.extend(applied.map(|(transfer, _)| transfer.to_body()));
    }
    bodies
}

/// Returns `summary` after comparing its counts with `expected`.
#[track_caller]
pub fn assert_counts(summary: anyhow::Result<Summary>, expected: &[(RowStatus, u64)]) -> Summary {
    let summary = summary.unwrap();
    assert_eq!(
        summary.counts,
        BTreeMap::from_iter(expected.iter().copied()),
        "{summary}"
    );
    summary
}
