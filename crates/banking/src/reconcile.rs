//! Counts, gross totals and net positions of a range, in integer arithmetic.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;

use anyhow::{Context, Result};
use delmora_client::{Client, Error};
use delmora_types::currency::get_decimal_count;
use delmora_types::settlement::{CurrencyCode, Totals};
use delmora_types::{MemberId, Outcome, Slot, Transfer, TransferRef, print_diagnostic};

use crate::amount::{describe_amount, format_amount};
pub use crate::comparison::{Comparison, ComparisonCounts};
use crate::export::Coverage;
use crate::network::Network;
use crate::output::OutputKind;
use crate::range::{Range, RangeReader};
use crate::statement::{StatementReader, find_default_first_slot, list_unsigned_transfers};

/// The CSV file of [`Positions::write_csv`].
pub const POSITIONS_OUTPUT: OutputKind = OutputKind {
    prefix: "member,currency,sent_count,sent_minor,received_count,received_minor,net_minor,net",
    is_evidence: false,
};

/// A count and a sum of minor units. An overflow would take 2^63 transfers of the largest amount.
#[derive(Clone, Copy, Default)]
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

#[derive(Default)]
struct Position {
    sent: Total,
    received: Total,
}

/// The position of each member in each currency.
#[derive(Default)]
pub struct Positions(HashMap<(MemberId, [u8; 3]), Position>);

impl Positions {
    fn add_transfer(&mut self, transfer: TransferRef<'_>) {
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

/// The result of [`reconcile_range`].
pub struct Reconciliation {
    /// The blocks that were counted.
    pub coverage: Coverage,
    /// Their totals.
    pub positions: Positions,
    /// The outcome of the comparison, if there was one.
    pub comparison: Option<ComparisonCounts>,
}

/// Adds the applied `transfers` of one slot and timestamp to `positions` and `comparison`.
fn add_slot<'a>(
    slot_and_time: (Slot, u64),
    transfers: impl Iterator<Item = TransferRef<'a>>,
    positions: &mut Positions,
    comparison: &mut Option<Comparison<'_>>,
) -> Result<()> {
    for transfer in transfers {
        positions.add_transfer(transfer);
        if let Some(comparison) = comparison {
            comparison.add_transfer(slot_and_time, transfer)?;
        }
    }
    Ok(())
}

/// Ends a compared range that has no end at a current slot, since the tip of a validator that lags
/// would make a paid row `missing`.
async fn close_compared_range(
    client: &Client,
    mut range: Range,
    comparison: &Option<Comparison<'_>>,
) -> Result<Range> {
    if comparison.is_some() && range.to_slot.is_none() && range.to_time.is_none() {
        let slot = client.wait_for_current_slot().await;
        range.to_slot = Some(slot.context("--compare needs a current slot, or --to or --to-time")?);
    }
    Ok(range)
}

/// Totals the applied transfers of `range`. Memory does not depend on the length of the range.
pub async fn reconcile_range(
    network: &Network,
    range: Range,
    mut comparison: Option<Comparison<'_>>,
) -> Result<Reconciliation> {
    let client = network.start_client()?;
    let range = close_compared_range(&client, range, &comparison).await?;
    let mut reader = RangeReader::open(&client, range).await?;
    let (mut coverage, mut positions) = (Coverage::default(), Positions::default());
    while let Some(block) = reader.read_block().await? {
        if !range.contains_timestamp(&block) {
            continue;
        }
        coverage.add_block(&block);
        let header = block.block.get_header();
        let applied = block
            .iter_outcomes()
            .filter_map(|(transfer, outcome)| (outcome == Outcome::Applied).then_some(transfer));
        add_slot(
            (header.slot, header.timestamp_ms),
            applied,
            &mut positions,
            &mut comparison,
        )?;
    }
    Ok(Reconciliation {
        coverage,
        positions,
        comparison: comparison.map(Comparison::finish).transpose()?,
    })
}

/// Like [`reconcile_range`], but only the position of `member` is complete. It reads that member's
/// statement. Slots of protocol version 1 and compared rows between other members need the blocks.
pub async fn reconcile_member(
    network: &Network,
    member: MemberId,
    range: Range,
    mut comparison: Option<Comparison<'_>>,
) -> Result<Reconciliation> {
    if comparison
        .as_ref()
        .is_some_and(|comparison| !comparison.is_within_statement(member))
    {
        let result = reconcile_range(network, range, comparison).await;
        return result.with_context(|| {
            format!("rows without member {member} are compared with whole blocks")
        });
    }
    let client = network.start_client()?;
    let mut range = close_compared_range(&client, range, &comparison).await?;
    if let Some(slot) = find_default_first_slot(&network.get_configuration(), range)
        && let Err(Error::Unauthorized { .. }) = client.get_certified_block(Slot(1)).await
    {
        print_diagnostic!(
            "the range starts at slot {slot}, the first of protocol version 2; this certificate cannot read earlier transfers, which `delmora transfer status` looks up"
        );
        range.from_slot = Some(slot);
    }
    let mut reader = StatementReader::open(&client, member, range).await?;
    let mut next_part = match reader.read_part().await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::NoStatement { .. })) => {
            let result = reconcile_range(network, range, comparison).await;
            return result.with_context(|| format!("{error}; whole blocks are read instead"));
        }
        result => result?,
    };
    let mut positions = Positions::default();
    while let Some(part) = next_part {
        for slot in reader.select_slots(&part) {
            let transfers = list_unsigned_transfers(slot);
            add_slot(
                (slot.slot, slot.timestamp_ms),
                transfers.iter().map(Transfer::as_ref),
                &mut positions,
                &mut comparison,
            )?;
        }
        next_part = reader.read_part().await?;
    }
    Ok(Reconciliation {
        coverage: reader.coverage,
        positions,
        comparison: comparison.map(Comparison::finish).transpose()?,
    })
}
