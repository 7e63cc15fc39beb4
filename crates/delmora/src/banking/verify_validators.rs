//! `delmora verify` without a file.

use anyhow::{Context, Result, bail};
use delmora_banking::verify::{ValidatorCheck, compare_validators};
use delmora_client::Error;
use delmora_types::print_line;

use super::{NetworkArguments, run_until_interrupt};

fn describe_check(check: &ValidatorCheck) -> String {
    match check {
        ValidatorCheck::Agrees(slot) => format!("agrees with the proved chain at slot {slot}"),
        ValidatorCheck::Disagrees(slot) => format!("CONTRADICTS the proved chain at slot {slot}"),
        ValidatorCheck::Unproved(slot) => format!("states slot {slot}, which nothing proves"),
        ValidatorCheck::Unreachable(reason) => format!("unreachable: {reason}"),
        ValidatorCheck::AnsweredBy(other) => {
            format!("not compared: validator {other} answers at its URL")
        }
        ValidatorCheck::NotListed => "not compared: it is not in endpoints".into(),
        ValidatorCheck::NotInSet => "not compared: it is not in the validator set".into(),
    }
}

/// Succeeds only if every validator of the current set agrees.
pub fn print_validator_checks(arguments: &NetworkArguments) -> Result<()> {
    let network = arguments.load_network()?;
    let mut checks = run_until_interrupt(compare_validators(&network), "interrupted")?;
    for (validator, check) in &checks {
        print_line!("validator {validator}: {}", describe_check(check));
    }
    checks.retain(|_, check| *check != ValidatorCheck::NotInSet);
    let validator_count = checks.len();
    checks.retain(|_, check| !matches!(check, ValidatorCheck::Agrees(_)));
    let Some((validator, check)) = checks.last_key_value() else {
        return Ok(());
    };
    let message = format!(
        "validators not confirmed: {} of {validator_count}",
        checks.len()
    );
    if (checks.values()).any(|check| {
        matches!(
            check,
            ValidatorCheck::Disagrees(_) | ValidatorCheck::Unproved(_)
        )
    }) {
        bail!(message);
    }
    let last_failure = format!("validator {validator}: {}", describe_check(check));
    Err(Error::Unavailable { last_failure }).context(message)
}
