//! The checks of a submitted transfer that need neither its signature nor the index.

use delmora_execution::{classify_post_dating, decide_transfer};
use delmora_mempool::Overload;
use delmora_types::{
    ChainState, Header, LocalPostDatedTimes, Outcome, PostDating, TransferKey, TransferRef,
};

use super::candidate::Admission;

/// The most that a bundle's signature and path add to a body.
const MAX_BUNDLE_PATH_BYTES: usize = 512;

pub(super) fn check_transfer(
    tip: &ChainState,
    now_ms: u64,
    post_dated_times: &LocalPostDatedTimes,
    transfer: TransferRef<'_>,
) -> Result<(), Admission> {
    let key = transfer.get_key();
    if !tip.get_configuration().can_decode(transfer) {
        let reason = "invalid currency: a marker needs protocol version 4, which is not in force";
        return Err(Admission::Refused(key, reason.into()));
    }
    check_configuration(tip, transfer)
        .map_err(|reason| Admission::refuse_by_configuration(tip, key, reason))?;
    let window_ms = (tip.get_configuration().get_parameters()).get_deduplication_window_ms();
    let Some(deadline_ms) = transfer.get_deadline_ms(window_ms) else {
        let reason = format!(
            "invalid expires_at_ms: the transfer has no deadline; set expires_at_ms to at most \
             {window_ms} ms from now, or use a UUIDv7 id"
        );
        return Err(Admission::Refused(key, reason.into()));
    };
    // The index is read afterwards, for a refusal too.
    match decide_transfer(tip, transfer, now_ms, None) {
        Outcome::Early => {
            let reason = describe_early_transfer(tip, key, deadline_ms, now_ms);
            Err(Admission::Refused(key, reason.into()))
        }
        outcome @ (Outcome::OverQuota | Outcome::Unmigrated) => {
            Err(Admission::Ineligible(key, outcome))
        }
        _ => match classify_post_dating(tip, transfer, post_dated_times) {
            PostDating::Possible => Err(Admission::Ineligible(key, Outcome::Unmigrated)),
            PostDating::Unknown => Err(Admission::Overloaded(vec![key], Overload::History)),
            // An expired transfer can still enter a slot that has started.
            PostDating::Excluded => Ok(()),
        },
    }
}

fn describe_early_transfer(
    tip: &ChainState,
    key: TransferKey,
    deadline_ms: u64,
    now_ms: u64,
) -> String {
    let window_ms = (tip.get_configuration().get_parameters()).get_deduplication_window_ms();
    let has_ranges = tip.get_id_rules().has_permanent_ids();
    if let Some(range_ms) = key.get_range_ms(window_ms)
        && has_ranges
        && now_ms < *range_ms.start()
    {
        return format!(
            "invalid id: the time in this UUIDv7 is more than an eighth of \
             deduplication_window_ms = {window_ms} ahead; submit it from {} on",
            range_ms.start()
        );
    }
    let advice = match has_ranges {
        true => "",
        false => " only if nobody will resubmit this transfer: both could be paid",
    };
    format!(
        "invalid expires_at_ms: the deadline {deadline_ms} is more than \
         deduplication_window_ms = {window_ms} ahead; submit it from {} on, or sign an earlier \
         one with the same id{advice}",
        deadline_ms.saturating_sub(window_ms)
    )
}

fn check_configuration(tip: &ChainState, transfer: TransferRef<'_>) -> Result<(), String> {
    let configuration = tip.get_configuration();
    let find_member = |field, member| {
        (configuration.find_member(member))
            .ok_or_else(|| format!("invalid {field}: member {member} is not in the configuration"))
    };
    let debtor = find_member("debtor_member", transfer.get_debtor_member())?;
    find_member("creditor_member", transfer.get_creditor_member())?;
    if debtor.is_suspended {
        return Err(format!(
            "invalid debtor_member: member {} is suspended",
            debtor.id
        ));
    }
    let max_bytes = configuration.get_parameters().max_block_bytes - Header::BYTE_SIZE;
    if transfer.as_bytes().len() + MAX_BUNDLE_PATH_BYTES > max_bytes
        && transfer.to_transfer().as_bytes().len() > max_bytes
    {
        return Err(format!(
            "invalid transfer: a block holds at most {max_bytes} bytes"
        ));
    }
    Ok(())
}
