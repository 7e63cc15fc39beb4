//! Whether a body that used an id is a given payment (I3).
//!
//! A body has a deadline but no date, and a reference can recur with equal content. So a use is a
//! payment's own only if its deadline shows that, and another's only if no attempt of it can be that body.

use super::Verdict;
use crate::{AbsenceClaim, IdKind, Marker, Parameters, TransferKey, TransferRef};

const DAY_MS: u64 = 86_400_000;
/// How far a signer's clock may be ahead of the chain, if an eighth of the window is no less.
const MAX_CLOCK_LEAD_MS: u64 = 600_000;
/// Without a date, a deadline that is later by at most this fraction of the window is a retry's: 10 minutes of 72 hours.
const RETRY_DELAY_DIVISOR: u64 = 432;
/// The steps between the deadlines of one payment. They are a stored format, and are prime, so that dates
/// which are whole seconds, minutes or days apart differ by a multiple of one only once in that many cases.
const RENEWAL_STEPS_MS: [u64; 4] = [9973, 997, 97, 7];

/// Returns the deadline of an attempt that is dated `date_ms`.
pub fn compute_dated_deadline_ms(date_ms: u64, parameters: &Parameters) -> u64 {
    date_ms.saturating_add(compute_validity_ms(parameters))
}

/// Returns the date of an attempt with this nonzero `expires_at_ms`: the inverse of [`compute_dated_deadline_ms`].
pub fn compute_implied_date_ms(expires_at_ms: u64, parameters: &Parameters) -> u64 {
    expires_at_ms.saturating_sub(compute_validity_ms(parameters))
}

fn compute_validity_ms(parameters: &Parameters) -> u64 {
    // An eighth of the window remains for a clock that runs ahead of the chain.
    let window_ms = parameters.get_deduplication_window_ms();
    window_ms - window_ms / 8
}

impl Parameters {
    /// Returns the step of [`Self::compute_renewal_deadline_ms`]: 9,973 ms, unless the window is under three minutes.
    pub fn get_renewal_step_ms(&self) -> u64 {
        let max_step_ms = self.get_deduplication_window_ms() / 16;
        (RENEWAL_STEPS_MS.into_iter())
            .find(|step_ms| *step_ms <= max_step_ms)
            .unwrap_or(1)
    }

    /// Returns the first time from `deadline_ms` on that is a whole number of steps from `first_deadline_ms`.
    /// A renewal with this deadline is recognized as one of the attempt with `first_deadline_ms`.
    pub fn compute_renewal_deadline_ms(&self, deadline_ms: u64, first_deadline_ms: u64) -> u64 {
        let step_ms = self.get_renewal_step_ms();
        let offset_ms = (first_deadline_ms % step_ms + step_ms - deadline_ms % step_ms) % step_ms;
        deadline_ms.saturating_add(offset_ms)
    }

    /// Returns whether `expires_at_ms` is the deadline of a date that is whole days before `date_ms`.
    pub fn is_deadline_of_earlier_day(&self, expires_at_ms: u64, date_ms: u64) -> bool {
        let deadline_ms = compute_dated_deadline_ms(date_ms, self);
        expires_at_ms < deadline_ms && (deadline_ms - expires_at_ms).is_multiple_of(DAY_MS)
    }
}

fn get_clock_lead_ms(parameters: &Parameters) -> u64 {
    MAX_CLOCK_LEAD_MS.min(parameters.get_deduplication_window_ms() / 8)
}

/// A UUIDv4 is generated for one payment, whereas the hash of a reference recurs with it.
fn is_random_id(key: &TransferKey) -> bool {
    key.id[6] >> 4 == 4 && key.id[8] >> 6 == 2
}

/// A body that used an id, as it compares with one payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdUse {
    /// Whether it is a cancel marker.
    pub is_cancellation: bool,
    /// Whether it differs from the payment at most in its deadline.
    pub has_same_content: bool,
    /// Its `expires_at_ms`.
    pub expires_at_ms: u64,
    /// The timestamp of its block.
    pub timestamp_ms: u64,
}

impl IdUse {
    /// Compares `applied` with `content`. Without `content`, every transfer that is no marker matches.
    pub fn new(
        applied: TransferRef<'_>,
        timestamp_ms: u64,
        content: Option<TransferRef<'_>>,
    ) -> Self {
        Self {
            is_cancellation: applied.get_marker() == Some(Marker::Cancel),
            has_same_content: content.map_or(!applied.is_marker(), |content| {
                applied.is_same_payment(content)
            }),
            expires_at_ms: applied.get_expires_at_ms(),
            timestamp_ms,
        }
    }

    /// Returns what this use means for the payment of `claim`, provided that the id has no other use.
    /// `first_date_ms` is the payment's earliest date, if it is known.
    ///
    /// `None` means that the use can be an attempt of this payment, or an equal payment of another date.
    pub fn classify_payment(
        &self,
        claim: AbsenceClaim,
        first_date_ms: Option<u64>,
        parameters: &Parameters,
    ) -> Option<Verdict> {
        if self.is_cancellation {
            return Some(Verdict::Cancelled);
        }
        if !self.has_same_content {
            return Some(Verdict::Conflict);
        }
        // A dated id names its own date, and a reserved one is derived for one purpose.
        if self.expires_at_ms == claim.expires_at_ms || claim.key.get_kind() != IdKind::Permanent {
            return Some(Verdict::Finalized);
        }
        match (first_date_ms, claim.expires_at_ms) {
            (Some(date_ms), _) => self.compare_date(date_ms, claim.expires_at_ms, parameters),
            (None, 0 | AbsenceClaim::UNKNOWN_EXPIRY) => Some(Verdict::Finalized),
            (None, _) => self.compare_deadline(claim, parameters),
        }
    }

    /// Compares the use with a payment that was first dated `date_ms`, and now has `expires_at_ms`.
    fn compare_date(
        &self,
        date_ms: u64,
        expires_at_ms: u64,
        parameters: &Parameters,
    ) -> Option<Verdict> {
        let deadline_ms = compute_dated_deadline_ms(date_ms, parameters);
        if self.expires_at_ms >= deadline_ms && self.is_in_step(deadline_ms, parameters) {
            return Some(Verdict::Finalized);
        }
        if parameters.is_deadline_of_earlier_day(self.expires_at_ms, date_ms) {
            // A stated expiry of this form is signed 1 ms later. Release 0.5.0 signed it unchanged.
            let may_be_own =
                self.expires_at_ms + 1 == expires_at_ms && self.timestamp_ms >= date_ms;
            return (!may_be_own).then_some(Verdict::Duplicate);
        }
        // A signer whose clock is ahead has its attempt stamped before the date.
        let is_before_date = self
            .timestamp_ms
            .saturating_add(get_clock_lead_ms(parameters))
            < date_ms;
        (is_before_date || self.has_earlier_date(date_ms, parameters)).then_some(Verdict::Duplicate)
    }

    /// Compares the use with a payment of which only the deadline in `claim` is known.
    fn compare_deadline(&self, claim: AbsenceClaim, parameters: &Parameters) -> Option<Verdict> {
        let (deadline_ms, window_ms) = (
            claim.expires_at_ms,
            parameters.get_deduplication_window_ms(),
        );
        // A retry with a deadline from the clock. Two renewals to one time are less than a step apart.
        let retry_delays_ms = parameters.get_renewal_step_ms()..=window_ms / RETRY_DELAY_DIVISOR;
        let is_retry = (deadline_ms.checked_sub(self.expires_at_ms))
            .is_some_and(|delay_ms| retry_delays_ms.contains(&delay_ms));
        // A stated expiry can be signed 1 ms later.
        if is_retry || self.expires_at_ms.checked_sub(1) == Some(deadline_ms) {
            return Some(Verdict::Finalized);
        }
        // No date precedes its deadline by more than a window.
        let date_ms = compute_implied_date_ms(deadline_ms, parameters);
        if self.timestamp_ms < deadline_ms.saturating_sub(window_ms)
            || self.has_earlier_date(date_ms, parameters)
        {
            return Some(Verdict::Duplicate);
        }
        if self.is_in_step(deadline_ms, parameters) {
            return Some(Verdict::Finalized);
        }
        is_random_id(&claim.key).then_some(match self.timestamp_ms < date_ms {
            true => Verdict::Duplicate,
            false => Verdict::Finalized,
        })
    }

    /// Returns whether the use is stamped before `date_ms`, and has the deadline of an earlier day or of its own time.
    fn has_earlier_date(&self, date_ms: u64, parameters: &Parameters) -> bool {
        let own_date_ms = compute_implied_date_ms(self.expires_at_ms, parameters);
        self.timestamp_ms.max(own_date_ms) < date_ms
            && (parameters.is_deadline_of_earlier_day(self.expires_at_ms, date_ms)
                || own_date_ms.is_multiple_of(DAY_MS)
                || own_date_ms.abs_diff(self.timestamp_ms) <= get_clock_lead_ms(parameters))
    }

    fn is_in_step(&self, deadline_ms: u64, parameters: &Parameters) -> bool {
        (self.expires_at_ms.abs_diff(deadline_ms)).is_multiple_of(parameters.get_renewal_step_ms())
    }
}
