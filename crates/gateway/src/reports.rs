//! camt.054 for a page of the statement, and camt.053 for a closed cycle.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use delmora_iso20022::cash_report::{Entry, ReportKind, Section, iter_balances};
use delmora_types::{Slot, TransferBody};
use jiff::Timestamp;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use crate::feed::Booking;
use crate::gateway::Gateway;
use crate::http_error::HttpError;
use crate::statement_reader::{Page, PageRequest, StatementEntry};

const PAGE_ENTRY_COUNT: usize = 1_000;
/// A reader that takes no part of a statement for this long loses it.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
/// ISO 4217's code for no currency. A camt.053 needs at least one account.
const NO_CURRENCY: &str = "XXX";
/// One pass over a cycle keeps this much of the entries of later sections, so that many small ones share it.
const MAX_BUFFERED_BYTES: usize = 4_000_000;
const PART_BYTES: usize = 256_000;
const UNCERTIFIED_NOTE: &str = "These entries precede the currency's first net debit cap, so no certified position includes them.";

/// The currency of a `Stmt`, and whether the member's account covers its entries.
type SectionKey = (String, bool);

#[derive(Default)]
struct SectionTotals {
    /// Received minus sent.
    net_minor: i128,
    /// From the statement number before its first entry to its last.
    numbers: Option<Range<u64>>,
    /// The memory of its entries.
    byte_size: usize,
}

/// What a camt.053 states before its entries.
pub(crate) struct CycleSummary {
    cycle: u64,
    closing_time: Timestamp,
    /// The slot with which the account's totals of each currency begin.
    first_slots: BTreeMap<String, Slot>,
    sections: BTreeMap<SectionKey, SectionTotals>,
}

impl CycleSummary {
    fn get_key(&self, entry: &StatementEntry) -> SectionKey {
        let first_slot = self.first_slots.get(&entry.body.currency);
        (
            entry.body.currency.clone(),
            first_slot.is_some_and(|slot| *slot <= entry.slot),
        )
    }
}

/// The body of a camt.053.
struct StatementOutput<'a> {
    xml: String,
    sender: &'a mpsc::Sender<Result<String, String>>,
}

impl StatementOutput<'_> {
    async fn send_part(&mut self) -> Result<(), HttpError> {
        let part = std::mem::take(&mut self.xml);
        let result = timeout(SEND_TIMEOUT, self.sender.send(Ok(part))).await;
        (result.ok().and_then(Result::ok))
            .ok_or_else(|| HttpError::defer_request("the reader has stopped"))
    }

    async fn append_xml(&mut self, xml: &str) -> Result<(), HttpError> {
        self.xml.push_str(xml);
        match self.xml.len() >= PART_BYTES {
            true => self.send_part().await,
            false => Ok(()),
        }
    }
}

impl Gateway {
    /// Returns one `Ntry` for each side of `booking` that is the member's.
    fn write_sides(&self, booking: &Booking<'_>) -> String {
        let (body, mut xml) = (&booking.entry.body, String::new());
        for (is_credit, member) in [(false, body.debtor_member), (true, body.creditor_member)] {
            if member == self.member {
                let entry = Entry {
                    statement_number: booking.entry.number,
                    is_credit,
                    settlement: &booking.settlement,
                    agent_ids: booking.agent_ids.each_ref().map(String::as_str),
                    message: booking.message.as_ref(),
                };
                entry.write_xml(&mut xml);
            }
        }
        xml
    }

    /// Returns the camt.054 of `page`.
    pub(crate) async fn write_notification(&self, page: Page) -> Result<String, HttpError> {
        let (last_number, entries) = self
            .write_page(page, |booking| self.write_sides(booking))
            .await?;
        let (kind, mut output) = (ReportKind::Notification, String::new());
        let section = Section {
            id: &last_number.to_string(),
            member: self.member.0,
            currency: None,
        };
        kind.write_start(&mut output);
        kind.write_section_start(&section, &mut output);
        output.extend(entries);
        kind.write_section_end(None, &mut output);
        kind.write_end(&mut output);
        Ok(output)
    }

    /// Returns the next entries after `numbers.start` and through `numbers.end`, and advances `numbers`.
    async fn read_entries(
        &self,
        numbers: &mut Range<u64>,
    ) -> Result<Vec<StatementEntry>, HttpError> {
        let request = PageRequest {
            after: numbers.start,
            limit: PAGE_ENTRY_COUNT.min((numbers.end - numbers.start) as usize),
            is_selected: |_: &TransferBody| true,
            deadline: Instant::now() + SEND_TIMEOUT,
        };
        let page = self.statement.read_page(request).await?;
        numbers.start = page.last_number;
        Ok(page.entries)
    }

    /// Totals the member's statement in the closed `cycle`. Unlike its account, that covers every currency.
    pub(crate) async fn summarize_cycle(&self, cycle: u64) -> Result<CycleSummary, HttpError> {
        let account = self
            .client
            .fetch_account(self.member, Some(cycle))
            .await?
            .account;
        let index = (account
            .cycles
            .iter()
            .position(|listed| listed.number == cycle))
        .ok_or_else(|| {
            HttpError::new(
                StatusCode::NOT_FOUND,
                format!("cycle {cycle} does not exist"),
            )
        })?;
        let listed = &account.cycles[index];
        let last_slot = (listed.last_slot).ok_or_else(|| {
            HttpError::new(StatusCode::CONFLICT, format!("cycle {cycle} is still open"))
        })?;
        let ((first_count, _), (last_count, closing_time_ms)) = tokio::try_join!(
            self.statement.probe_slot(listed.first_slot),
            self.statement.probe_slot(last_slot.next())
        )?;
        let currencies =
            (account.currencies.iter()).filter(|account| account.first_slot <= last_slot);
        let mut summary = CycleSummary {
            cycle,
            closing_time: Timestamp::from_millisecond(closing_time_ms as i64)
                .unwrap_or(Timestamp::MAX),
            first_slots: (currencies.clone())
                .map(|account| (account.currency.as_str().to_owned(), account.first_slot))
                .collect(),
            sections: BTreeMap::new(),
        };
        let mut numbers = first_count..last_count;
        while !numbers.is_empty() {
            for entry in self.read_entries(&mut numbers).await? {
                let sign = i128::from(entry.body.creditor_member == self.member)
                    - i128::from(entry.body.debtor_member == self.member);
                let totals = summary.sections.entry(summary.get_key(&entry)).or_default();
                totals.net_minor += sign * i128::from(entry.body.amount_minor);
                totals
                    .numbers
                    .get_or_insert(entry.number - 1..entry.number)
                    .end = entry.number;
                totals.byte_size += entry.estimate_byte_size();
            }
        }
        for account in currencies {
            let currency = account.currency.as_str();
            let net_minor = (summary
                .sections
                .entry((currency.to_owned(), true))
                .or_default())
            .net_minor;
            let certified_minor = -account.cycle_totals[index].get_net_debit_minor();
            if net_minor != certified_minor {
                return Err(HttpError::new(
                    StatusCode::INTERNAL_SERVER_ERROR,
                    format!(
                        "the entries of cycle {cycle} in {currency} add up to {net_minor} minor units, but the certified position is {certified_minor}"
                    ),
                ));
            }
        }
        if summary.sections.is_empty() {
            (summary.sections).insert((NO_CURRENCY.into(), true), SectionTotals::default());
        }
        Ok(summary)
    }

    async fn send_entries(
        &self,
        mut entries: &[StatementEntry],
        output: &mut StatementOutput<'_>,
    ) -> Result<(), HttpError> {
        while !entries.is_empty() {
            let texts = self
                .write_bookings(entries, |booking| self.write_sides(booking))
                .await?;
            entries = &entries[texts.len()..];
            for xml in texts {
                output.append_xml(&xml).await?;
            }
        }
        Ok(())
    }

    /// Sends the entries of the section `key`, and returns those of the following sections that fit the buffer.
    async fn scan_section(
        &self,
        summary: &CycleSummary,
        key: &SectionKey,
        output: &mut StatementOutput<'_>,
    ) -> Result<BTreeMap<SectionKey, Vec<StatementEntry>>, HttpError> {
        let (mut buffers, mut byte_size) = (BTreeMap::new(), 0);
        let Some(mut numbers) = summary.sections[key].numbers.clone() else {
            return Ok(buffers);
        };
        for (later_key, totals) in summary.sections.range(key.clone()..).skip(1) {
            byte_size += totals.byte_size;
            if byte_size > MAX_BUFFERED_BYTES {
                break;
            }
            buffers.insert(later_key.clone(), Vec::new());
            if let Some(later) = &totals.numbers {
                numbers = numbers.start.min(later.start)..numbers.end.max(later.end);
            }
        }
        while !numbers.is_empty() {
            let mut entries = Vec::new();
            for entry in self.read_entries(&mut numbers).await? {
                let entry_key = summary.get_key(&entry);
                if entry_key == *key {
                    entries.push(entry);
                } else if let Some(buffer) = buffers.get_mut(&entry_key) {
                    buffer.push(entry);
                }
            }
            self.send_entries(&entries, output).await?;
            if output.sender.is_closed() {
                output.send_part().await?;
            }
        }
        Ok(buffers)
    }

    /// Sends the camt.053 in parts. It reads the cycle once for each large section, so its memory is bounded.
    pub(crate) async fn send_statement(
        self: Arc<Self>,
        summary: CycleSummary,
        sender: &mpsc::Sender<Result<String, String>>,
    ) -> Result<(), HttpError> {
        let (kind, mut buffers) = (ReportKind::Statement, BTreeMap::<_, Vec<_>>::new());
        let mut output = StatementOutput {
            xml: String::new(),
            sender,
        };
        kind.write_start(&mut output.xml);
        for (key @ (currency, is_certified), totals) in &summary.sections {
            let is_split = !is_certified && summary.first_slots.contains_key(currency);
            let suffix = if is_split { "-UNCAPPED" } else { "" };
            let section = Section {
                id: &format!("{}-{currency}{suffix}", summary.cycle),
                member: self.member.0,
                currency: Some(currency),
            };
            kind.write_section_start(&section, &mut output.xml);
            for xml in iter_balances(currency, totals.net_minor, summary.closing_time) {
                output.append_xml(&xml).await?;
            }
            match buffers.remove(key) {
                Some(entries) => self.send_entries(&entries, &mut output).await?,
                None => buffers = self.scan_section(&summary, key, &mut output).await?,
            }
            kind.write_section_end((!is_certified).then_some(UNCERTIFIED_NOTE), &mut output.xml);
        }
        kind.write_end(&mut output.xml);
        output.send_part().await
    }
}
