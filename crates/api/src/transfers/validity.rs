//! The checks of a submitted transfer that need neither its signature nor the index.

use delmora_types::{ChainState, Header, Transfer, TransferRef};

use super::candidate::{Admission, Candidate};

pub(super) fn check_candidate<'a>(
    tip: &ChainState,
    now_ms: u64,
    candidate: &'a Candidate,
) -> Result<&'a Transfer, Admission> {
    let checked = (candidate.as_ref())
        .map_err(|malformed| Admission::Malformed(Box::new(malformed.clone())))?;
    let (transfer, byte_size) = (checked.as_ref(), checked.as_bytes().len());
    let key = transfer.get_key();
    check_configuration(tip, transfer, byte_size)
        .map_err(|reason| Admission::refuse_by_configuration(tip, key, reason))?;
    let window_ms = tip
        .get_configuration()
        .get_parameters()
        .get_deduplication_window_ms();
    let reason = match transfer.get_deadline_ms(window_ms) {
        Some(deadline_ms) if deadline_ms <= now_ms + window_ms => return Ok(checked),
        Some(deadline_ms) => format!(
            "invalid expires_at_ms: the deadline {deadline_ms} is more than \
             deduplication_window_ms = {window_ms} ahead; submit it from {} on, or sign an earlier \
             one with the same id only if nobody will resubmit this transfer: both could be paid",
            deadline_ms - window_ms
        ),
        None => format!(
            "invalid expires_at_ms: the transfer has no deadline; set expires_at_ms to at most \
             {window_ms} ms from now, or use a UUIDv7 id"
        ),
    };
    Err(Admission::Refused(key, reason.into()))
}

fn check_configuration(
    tip: &ChainState,
    transfer: TransferRef<'_>,
    byte_size: usize,
) -> Result<(), String> {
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
    if byte_size > max_bytes {
        return Err(format!(
            "invalid transfer: a block holds at most {max_bytes} bytes"
        ));
    }
    Ok(())
}
