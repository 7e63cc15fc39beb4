//! Counts, gross totals and net positions, in integer arithmetic.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::currency::get_decimal_count;
use delmora_types::settlement::{CurrencyCode, Totals};
use delmora_types::{MemberId, TransferRef};

use crate::amount::{describe_amount, format_amount};
use crate::output::OutputKind;

/// The CSV file of [`Positions::write_csv`].
pub const POSITIONS_OUTPUT: OutputKind = OutputKind {
    prefix: "member,currency,sent_count,sent_minor,received_count,received_minor,net_minor,net",
    is_evidence: false,
};

/// A count and a sum of minor units. An overflow would take 2^63 transfers of the largest amount.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Total {
    count: u64,
    amount_minor: i128,
}

impl Total {
    fn add_amount(&mut self, count: u64, amount_minor: i128) {
        self.count += count;
        self.amount_minor += amount_minor;
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Position {
    sent: Total,
    received: Total,
}

/// The position of each member in each currency.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Positions(HashMap<(MemberId, [u8; 3]), Position, ahash::RandomState>);

impl Positions {
    pub(crate) fn add_transfer(&mut self, transfer: TransferRef<'_>) {
        let currency = transfer
            .get_currency()
            .as_bytes()
            .try_into()
            .expect("a currency has 3 letters");
        let amount_minor = transfer.get_amount_minor().into();
        self.0
            .entry((transfer.get_debtor_member(), currency))
            .or_default()
            .sent
            .add_amount(1, amount_minor);
        self.0
            .entry((transfer.get_creditor_member(), currency))
            .or_default()
            .received
            .add_amount(1, amount_minor);
    }

    /// Adds the position with `totals`, unless it has no payment.
    pub(crate) fn insert_totals(
        &mut self,
        member: MemberId,
        currency: CurrencyCode,
        totals: Totals,
    ) {
        let code = currency.as_str().as_bytes().try_into();
        if totals != Totals::default() {
            let position = (self
                .0
                .entry((member, code.expect("a currency has 3 letters"))))
            .or_default();
            (position.sent).add_amount(totals.sent_count, totals.sent_minor as i128);
            (position.received).add_amount(totals.received_count, totals.received_minor as i128);
        }
    }

    fn sort_positions(&self) -> BTreeMap<(MemberId, &str), &Position> {
        self.0
            .iter()
            .map(|((member, currency), position)| {
                (
                    (
                        *member,
                        str::from_utf8(currency).expect("a currency is ASCII"),
                    ),
                    position,
                )
            })
            .collect()
    }

    /// Writes one CSV row per member and currency, for `only_member` or for all. Net is received minus sent.
    pub fn write_csv(&self, only_member: Option<MemberId>, mut writer: impl Write) -> Result<()> {
        writeln!(writer, "{}", POSITIONS_OUTPUT.prefix)?;
        for ((member, currency), Position { sent, received }) in self.sort_positions() {
            if only_member.is_none_or(|only_member| only_member == member) {
                let net_minor = received.amount_minor - sent.amount_minor;
                let net = get_decimal_count(currency)
                    .map(|decimal_count| format_amount(net_minor, decimal_count))
                    .unwrap_or_default();
                writeln!(
                    writer,
                    "{member},{currency},{},{},{},{},{net_minor},{net}",
                    sent.count, sent.amount_minor, received.count, received.amount_minor
                )?;
            }
        }
        Ok(writer.flush()?)
    }

    /// Returns one line per currency with the gross total.
    pub fn describe_gross_totals(&self) -> Vec<String> {
        let mut totals = BTreeMap::<&str, Total>::new();
        for ((_, currency), position) in self.sort_positions() {
            totals
                .entry(currency)
                .or_default()
                .add_amount(position.sent.count, position.sent.amount_minor);
        }
        totals
            .into_iter()
            .map(|(currency, total)| {
                format!(
                    "gross {} in {} transfers",
                    describe_amount(total.amount_minor, currency),
                    total.count
                )
            })
            .collect()
    }
}
