//! Splits a binary submission into candidates, and hashes only the runs that may be admitted.

use ahash::AHashMap;
use delmora_mempool::{PendingTable, Run};
use delmora_types::api::SubmitRequest;
use delmora_types::{MemberId, Result, WireItem};

use super::candidate::Candidate;
use super::waiter::Waiter;

pub(crate) struct CandidateDecoder<'a> {
    table: &'a PendingTable<Waiter>,
    /// What each debtor's window has left after the runs so far.
    free_bytes: AHashMap<MemberId, usize>,
    pub candidates: Vec<Candidate>,
}

impl<'a> CandidateDecoder<'a> {
    pub fn new(table: &'a PendingTable<Waiter>) -> Self {
        Self {
            table,
            free_bytes: AHashMap::new(),
            candidates: Vec::new(),
        }
    }

    /// Moves the next transfers from the front of `input` to `candidates`, and returns their number.
    /// A malformed single transfer does not affect the others.
    pub fn decode_next(&mut self, input: &mut &[u8]) -> Result<usize> {
        let first_key = match WireItem::measure_prefix(input) {
            Ok(item) => item.first_key,
            Err(error) => {
                let malformed = SubmitRequest::skip_malformed(input, error)?;
                self.candidates.push(Candidate::Malformed(malformed.into()));
                return Ok(1);
            }
        };
        if let Some(pending) = self.table.find_resent_run(first_key, input) {
            *input = &input[pending.run.as_bytes().len()..];
            let transfer_count = pending.run.get_transfer_count();
            self.candidates.push(Candidate::Resent(pending));
            return Ok(transfer_count);
        }
        let member = first_key.debtor_member;
        let free_bytes = (self.free_bytes.entry(member))
            .or_insert_with(|| self.table.get_admissible_bytes(member));
        if *free_bytes == 0 {
            let mut rest = *input;
            let attempts = SubmitRequest::skip_item(&mut rest)?;
            if self.table.are_all_limited(&attempts) {
                let keys = attempts.iter().map(|attempt| attempt.key);
                match self.candidates.last_mut() {
                    Some(Candidate::Refused(earlier_keys)) => earlier_keys.extend(keys),
                    _ => self.candidates.push(Candidate::Refused(keys.collect())),
                }
                *input = rest;
                return Ok(attempts.len());
            }
        }
        let (input_bytes, runs) = (input.len(), Run::decode_prefix(input)?);
        *free_bytes = free_bytes.saturating_sub(input_bytes - input.len());
        let transfer_count = runs.iter().map(Run::get_transfer_count).sum();
        self.candidates.extend(runs.into_iter().map(Candidate::Run));
        Ok(transfer_count)
    }
}
