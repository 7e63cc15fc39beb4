//! The text of `delmora settlement`: caps as arguments, and accounts as CSV.

use std::io::Write;

use anyhow::{Context, Result, anyhow};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::currency::{check_currency_code, get_decimal_count};
use delmora_types::settlement::{Account, Cycle, InitialCap, SettlementTerms};

use crate::amount::{DecimalSeparator, format_amount, parse_amount};
use crate::time::TimeMs;

/// Parses `EUR=100.00`. A currency without a minor unit takes whole units.
pub fn parse_cap(text: &str) -> Result<InitialCap> {
    let (currency, amount) =
        (text.split_once('=')).context("expected CURRENCY=AMOUNT, such as EUR=100.00")?;
    check_currency_code(currency)?;
    anyhow::ensure!(
        amount
            .bytes()
            .all(|byte| byte.is_ascii_digit() || byte == b'.'),
        "invalid amount: expected digits with an optional decimal point, found {amount:?}"
    );
    let decimal_count = get_decimal_count(currency).unwrap_or(0);
    // `parse_amount` ignores trailing zeros, so that 1.000 would be a cap of one.
    let fraction = amount.split_once('.').map_or("", |(_, fraction)| fraction);
    anyhow::ensure!(
        fraction.len() <= decimal_count,
        "invalid amount: {amount:?} has more than the {decimal_count} decimals of {currency}"
    );
    let cap_minor = parse_amount(amount, decimal_count, Some(DecimalSeparator::Point))
        .map_err(|reason| anyhow!("invalid amount: {reason}"))?;
    Ok(InitialCap {
        currency: currency.parse()?,
        cap_minor,
    })
}

/// Returns whether caps are enforced, and otherwise how to switch them on.
pub fn describe_enforcement(are_caps_enforced: bool) -> &'static str {
    match are_caps_enforced {
        true => "caps are enforced",
        false => {
            "caps are NOT enforced; `delmora configuration propose --enforce-caps true` switches them on"
        }
    }
}

/// Returns one line for each of `terms`.
pub fn describe_terms(terms: &SettlementTerms) -> Vec<String> {
    let agent = (terms.agent_public_key).map(|key| format!("settlement agent: key {key}"));
    let schedule = terms.schedule.map(|schedule| {
        let time = TimeMs(schedule.compute_next_time_ms(get_unix_time_ms()));
        format!(
            "a cycle closes every {} ms, next at {time}",
            schedule.interval_ms
        )
    });
    let enforcement = describe_enforcement(terms.are_caps_enforced).to_owned();
    (agent.into_iter().chain([enforcement]).chain(schedule)).collect()
}

/// Describes `cycle`, such as `cycle 2: slots 41 to 80, closed`.
pub fn describe_cycle(cycle: &Cycle) -> String {
    let (number, first_slot) = (cycle.number, cycle.first_slot);
    match (cycle.last_slot, cycle.is_settled) {
        (None, _) => format!("cycle {number}: from slot {first_slot}, open"),
        (Some(last), false) => format!("cycle {number}: slots {first_slot} to {last}, closed"),
        (Some(last), true) => format!("cycle {number}: slots {first_slot} to {last}, settled"),
    }
}

/// Writes one row for each member and currency, in major units. `available` is the largest payment within the cap.
pub fn write_caps(accounts: impl Iterator<Item = Account>, mut writer: impl Write) -> Result<()> {
    writeln!(writer, "member,currency,cap,net_debit,available")?;
    for account in accounts {
        for book in &account.currencies {
            let cap_minor = i128::from(book.cap_minor);
            let net_debit_minor = book.compute_net_debit_minor(&account.cycles);
            let decimal_count = get_decimal_count(book.currency.as_str()).unwrap_or(0);
            let amounts = [
                cap_minor,
                net_debit_minor,
                (cap_minor - net_debit_minor).max(0),
            ]
            .map(|amount_minor| format_amount(amount_minor, decimal_count));
            writeln!(
                writer,
                "{},{},{}",
                account.member,
                book.currency,
                amounts.join(",")
            )?;
        }
    }
    Ok(writer.flush()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cap_has_a_known_currency_and_an_exact_amount() {
        for (text, expected_minor) in [
            ("EUR=100.00", 10_000),
            ("JPY=5", 5),
            ("KWD=1.000", 1_000),
            ("EUR=0", 0),
        ] {
            assert_eq!(parse_cap(text).unwrap().cap_minor, expected_minor);
        }
        for (text, expected) in [
            ("EUR", "CURRENCY=AMOUNT"),
            ("ERU=1", "not an ISO 4217 code"),
            ("EUR=-1", "expected digits"),
            ("EUR=1,000", "expected digits"),
            ("EUR=1.000", "2 decimals"),
            ("EUR=", "not an unsigned decimal"),
            ("EUR=184467440737095516.16", "exceeds the maximum"),
        ] {
            let error = parse_cap(text).unwrap_err().to_string();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
