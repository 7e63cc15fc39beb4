//! camt.054 for a page of the statement, and camt.053 for a closed cycle.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use delmora_iso20022::cash_report::{Entry, ReportKind, Section};
use delmora_types::TransferBody;
use jiff::Timestamp;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use crate::gateway::Gateway;
use crate::http_error::HttpError;
use crate::statement_reader::{Page, PageRequest, StatementEntry};
use crate::work::map_items;

const PAGE_ENTRY_COUNT: usize = 1_000;
/// A reader that takes no part of a statement for this long loses it.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
/// ISO 4217's code for no currency. A camt.053 needs at least one account.
const NO_CURRENCY: &str = "XXX";

/// What a camt.053 states before its entries.
pub(crate) struct CycleSummary {
    cycle: u64,
    /// From the statement number before the cycle to its last.
    numbers: Range<u64>,
    closing_time: Timestamp,
    /// Received minus sent, by currency.
    positions: BTreeMap<String, i128>,
}

impl Gateway {
    /// Appends one `Ntry` for each side of `entries` that is the member's.
    async fn write_entries(
        &self,
        entries: Vec<StatementEntry>,
        output: &mut String,
    ) -> Result<(), HttpError> {
        let bookings = self.build_bookings(entries).await?;
        output.extend(map_items(bookings, |booking| {
            let (body, mut xml) = (&booking.entry.body, String::new());
            let sides = [(false, body.debtor_member), (true, body.creditor_member)];
            for (is_credit, _) in sides
                .into_iter()
                .filter(|(_, member)| *member == self.member)
            {
                let entry = Entry {
                    statement_number: booking.entry.number,
                    is_credit,
                    settlement: &booking.settlement,
                    message: booking.message.as_ref(),
                };
                entry.write_xml(&mut xml);
            }
            xml
        }));
        Ok(())
    }

    /// Returns the camt.054 of `page`.
    pub(crate) async fn write_notification(&self, page: Page) -> Result<String, HttpError> {
        let (kind, mut output) = (ReportKind::Notification, String::new());
        let section = Section {
            id: &page.last_number.to_string(),
            member: self.member.0,
            position: None,
        };
        kind.write_start(&mut output);
        kind.write_section_start(&section, &mut output);
        self.write_entries(page.entries, &mut output).await?;
        kind.write_section_end(&mut output);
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
        let listed =
            (account.cycles.iter().find(|listed| listed.number == cycle)).ok_or_else(|| {
                HttpError::new(
                    StatusCode::NOT_FOUND,
                    format!("cycle {cycle} does not exist"),
                )
            })?;
        let last_slot = (listed.last_slot).ok_or_else(|| {
            HttpError::new(StatusCode::CONFLICT, format!("cycle {cycle} is still open"))
        })?;
        let ((first_head, _), (last_head, closing_time_ms)) = tokio::try_join!(
            self.statement.fetch_head(listed.first_slot),
            self.statement.fetch_head(last_slot.next())
        )?;
        let mut summary = CycleSummary {
            cycle,
            numbers: first_head.count..last_head.count,
            closing_time: Timestamp::from_millisecond(closing_time_ms as i64)
                .unwrap_or(Timestamp::MAX),
            positions: (account
                .currencies
                .iter()
                .filter(|account| account.first_slot <= last_slot))
            .map(|account| (account.currency.as_str().to_owned(), 0))
            .collect(),
        };
        let mut numbers = summary.numbers.clone();
        while !numbers.is_empty() {
            for StatementEntry { body, .. } in self.read_entries(&mut numbers).await? {
                let sign = i128::from(body.creditor_member == self.member)
                    - i128::from(body.debtor_member == self.member);
                *summary.positions.entry(body.currency).or_default() +=
                    sign * i128::from(body.amount_minor);
            }
        }
        if summary.positions.is_empty() {
            summary.positions.insert(NO_CURRENCY.into(), 0);
        }
        Ok(summary)
    }

    /// Sends the camt.053 in parts. It reads the cycle once for each currency, so its memory is bounded.
    pub(crate) async fn send_statement(
        self: Arc<Self>,
        summary: CycleSummary,
        sender: &mpsc::Sender<Result<String, String>>,
    ) -> Result<(), HttpError> {
        let (kind, mut output) = (ReportKind::Statement, String::new());
        let send_part = async |part: String| {
            let result = timeout(SEND_TIMEOUT, sender.send(Ok(part))).await;
            (result.ok().and_then(Result::ok))
                .ok_or_else(|| HttpError::defer_request("the reader has stopped"))
        };
        kind.write_start(&mut output);
        for (currency, net_minor) in &summary.positions {
            let section = Section {
                id: &format!("{}-{currency}", summary.cycle),
                member: self.member.0,
                position: Some((currency, *net_minor, summary.closing_time)),
            };
            kind.write_section_start(&section, &mut output);
            let mut numbers = summary.numbers.clone();
            while !numbers.is_empty() {
                let mut entries = self.read_entries(&mut numbers).await?;
                entries.retain(|entry| entry.body.currency == *currency);
                self.write_entries(entries, &mut output).await?;
                send_part(std::mem::take(&mut output)).await?;
            }
            kind.write_section_end(&mut output);
        }
        kind.write_end(&mut output);
        send_part(output).await
    }
}
