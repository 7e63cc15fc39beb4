//! Follows a stream across validators. One that fails is replaced, and one that is late is compared
//! with one other at a time.

use std::collections::HashSet;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::Slot;
use delmora_types::api::EvidenceVerifier;
use delmora_types::clock::get_unix_time_ms;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::link::Link;
use super::race::{Race, Verdict};
use super::resumable::Resumable;
use super::rotation::Rotation;
use super::schedule::Schedule;
use super::stream::{MIN_PROGRESS_BYTES, Part, PartReader, PartStream, StreamError};
use crate::Error;
use crate::attempts::Attempts;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::pool::{Pool, Tip};

/// The age at which a slot's proof has reached a healthy follower.
const PROOF_DELAY: Duration = Duration::from_millis(750);
/// A stream is at the tip if its last part was younger when it arrived.
const MAX_TIP_AGE: Duration = Duration::from_secs(3);
/// From this many unproved bytes on, the validator of a hedge is asked whether they are true.
const MIN_DISPUTED_BYTES: u64 = 256 << 10;

/// Yields the items of proved parts in order, with no gap or repeat.
pub(crate) struct Follower<R: PartReader>(Resumable<StreamSource<R>, Option<R::Item>>);

impl<R: PartReader> Follower<R> {
    /// `cursor` is the position before `first_slot`.
    pub fn new(pool: Arc<Pool>, cursor: R::Cursor, first_slot: Slot, last: Option<Slot>) -> Self {
        Self(Resumable::new(StreamSource {
            rotation: Rotation::new(&pool),
            pool,
            cursor,
            tip: Tip {
                slot: first_slot.saturating_sub(1),
                timestamp_ms: 0,
            },
            is_at_tip: false,
            is_complete: last.is_some_and(|last| last < first_slot),
            active: None,
            hedge: None,
            schedule: Schedule::new(),
        }))
    }

    /// Returns the next item, or `None` after the range. It is cancel safe.
    pub async fn next_item(&mut self) -> Result<Option<R::Item>, Error> {
        let start_call = async |mut source: StreamSource<R>| {
            let result = source.wait_for_item().await;
            (source, result)
        };
        self.0.run_call(start_call).await
    }
}

struct StreamSource<R: PartReader> {
    pool: Arc<Pool>,
    /// The end of the last returned part.
    cursor: R::Cursor,
    tip: Tip,
    is_at_tip: bool,
    is_complete: bool,
    active: Option<PartStream<R>>,
    hedge: Option<Hedge<R>>,
    schedule: Schedule,
    rotation: Rotation,
}

/// A second stream. Its parts after the first only measure its speed.
struct Hedge<R: PartReader> {
    stream: PartStream<R>,
    race: Race,
    start_slot: Slot,
    /// The byte count of the active stream at the start.
    active_start_bytes: u64,
    first_part: Option<Part<R>>,
    /// Runs [`PartReader::is_disputed`].
    dispute: JoinSet<bool>,
}

enum Event<R: PartReader> {
    Active(Result<Part<R>, StreamError>),
    Hedge(Result<Part<R>, StreamError>),
    Timer,
}

impl<R: PartReader> StreamSource<R> {
    async fn wait_for_item(&mut self) -> Result<Option<R::Item>, Error> {
        if self.is_complete {
            return Ok(None);
        }
        let (pool, mut attempts) = (self.pool.clone(), Attempts::start());
        let (mut refusing_endpoints, mut attempt_started_at) = (HashSet::new(), Instant::now());
        loop {
            let timeout = attempts.get_timeout(&pool, R::FIRST_TIMEOUT);
            if self.active.is_none() {
                self.active = Some(self.open_stream(attempts.select_endpoint(&pool), timeout));
            }
            let link = self.active.as_ref().expect("it is open").link.clone();
            let error = match self.wait_for_event(&link).await {
                Event::Active(Ok(part)) => return Ok(Some(self.accept_part(part))),
                Event::Active(Err(error)) => error,
                event => {
                    if let Some(part) = self.advance_race(event, &link, timeout) {
                        return Ok(Some(self.accept_part(part)));
                    }
                    continue;
                }
            };
            let hedge = self.hedge.take();
            let unproved_bytes =
                (self.active.take()).map_or(0, |active| active.get_unproved_bytes());
            let StreamError::Failed(error) = error else {
                self.active = Some(self.open_stream(link.endpoint, timeout));
                continue;
            };
            if let Some(refusal) = R::convert_refusal(&error)
                && pool.is_authoritative(link.endpoint)
                && refusing_endpoints.insert(link.endpoint)
                && refusing_endpoints.len() >= pool.count_required_refusals()
            {
                return Err(refusal);
            }
            let started_at = std::mem::replace(&mut attempt_started_at, Instant::now());
            if unproved_bytes >= MIN_PROGRESS_BYTES {
                attempts.discount_wait(&pool, started_at.elapsed());
            }
            let failure = (link.endpoint, self.classify_failure(&link, error));
            let result = attempts.handle_failures(&pool, &[failure]).await;
            let part = hedge.and_then(|hedge| self.promote_hedge(hedge, timeout));
            let part = match (part, result) {
                (Some(part), _) => part,
                (None, Ok(())) => continue,
                (None, Err(error)) => self.try_remaining_endpoints(&attempts, error).await?,
            };
            return Ok(Some(self.accept_part(part)));
        }
    }

    fn open_stream(&self, endpoint: EndpointIndex, timeout: Duration) -> PartStream<R> {
        PartStream::new(&self.pool, endpoint, self.cursor.clone(), timeout)
    }

    /// Returns the age of the last proved slot, and the age from which the stream of `link` is late.
    fn get_ages(&self, link: &Link) -> (Duration, Duration) {
        let timestamp_ms = self.tip.timestamp_ms.max(link.get_timestamp_ms());
        let slot_interval_ms = self.pool.verifier.get_parameters().slot_interval_ms;
        (
            Duration::from_millis(get_unix_time_ms().saturating_sub(timestamp_ms)),
            Duration::from_millis(slot_interval_ms) + R::PROOF_INTERVAL + PROOF_DELAY,
        )
    }

    /// Reads both streams until the next event, and records the time that this took.
    async fn wait_for_event(&mut self, link: &Link) -> Event<R> {
        let (age, late_age) = self.get_ages(link);
        let delay = match &self.hedge {
            Some(hedge) => hedge.race.get_check_delay(),
            None => late_age.saturating_sub(age) + self.schedule.get_remaining_wait(),
        };
        let (started_at, active) = (Instant::now(), self.active.as_mut().expect("it is open"));
        let read_hedge = async {
            match &mut self.hedge {
                Some(hedge) => hedge.stream.next_part().await,
                None => pending().await,
            }
        };
        let (event, busy_time) = measure_busy_time(async {
            tokio::select! {
                result = active.next_part() => Event::Active(result),
                result = read_hedge => Event::Hedge(result),
                () = sleep(delay) => Event::Timer,
            }
        })
        .await;
        let elapsed = started_at.elapsed();
        // Without a new part, only the start of a stream can have proved a later timestamp.
        let age = match event {
            Event::Timer if self.tip.timestamp_ms == 0 => self.get_ages(link).0,
            _ => age + elapsed,
        };
        let wait = elapsed.saturating_sub(busy_time);
        (self.schedule).record_wait(wait, age.saturating_sub(late_age));
        self.rotation.record_wait(wait, link, age);
        if let Some(hedge) = &mut self.hedge {
            hedge.race.duration += elapsed;
            hedge.race.active.byte_count = link.get_byte_count() - hedge.active_start_bytes;
            hedge.race.hedge.byte_count = hedge.stream.link.get_byte_count();
        }
        event
    }

    fn accept_part(&mut self, part: Part<R>) -> R::Item {
        (self.cursor, self.tip, self.is_complete) = (part.cursor, part.tip, part.is_last);
        let age_ms = get_unix_time_ms().saturating_sub(part.tip.timestamp_ms);
        self.is_at_tip = Duration::from_millis(age_ms) <= MAX_TIP_AGE;
        if let Some(hedge) = &mut self.hedge {
            hedge.race.active.proved_slot_count = part.tip.slot.0 - hedge.start_slot.0;
        }
        if part.is_last {
            (self.active, self.hedge) = (None, None);
        }
        part.item
    }

    /// Starts, continues or ends a race with the stream of `link`. Returns the next part, if a hedge that wins has it.
    fn advance_race(&mut self, event: Event<R>, link: &Link, timeout: Duration) -> Option<Part<R>> {
        let Some(mut hedge) = self.hedge.take() else {
            self.start_race(link, timeout);
            return None;
        };
        let mut is_over = false;
        match event {
            Event::Hedge(Ok(part)) => {
                hedge.race.hedge.proved_slot_count = part.tip.slot.0 - hedge.start_slot.0;
                is_over = part.is_last;
                hedge.first_part.get_or_insert(part);
            }
            Event::Hedge(Err(error)) => {
                if let StreamError::Failed(error) = error {
                    let link = &hedge.stream.link;
                    (self.pool).avoid_endpoint(link.endpoint, &self.classify_failure(link, error));
                }
                self.schedule.record_verdict(Verdict::Lost, &hedge.race);
                return None;
            }
            _ => {}
        }
        hedge.race.is_disputed |= matches!(hedge.dispute.try_join_next(), Some(Ok(true)));
        let verdict = match (is_over, hedge.race.is_hedge_ahead()) {
            (true, true) => Some(Verdict::Won),
            (true, false) => Some(Verdict::Lost),
            (false, _) => hedge.race.find_verdict(),
        };
        let Some(verdict) = verdict else {
            self.hedge = Some(hedge);
            return None;
        };
        self.schedule.record_verdict(verdict, &hedge.race);
        if verdict == Verdict::Lost {
            return None;
        }
        let error = RequestError::from_transport("its stream is slower than another validator's");
        self.pool.record_failure(link.endpoint, &error);
        self.pool.move_reads(link.endpoint);
        self.rotation.record_race(link.endpoint);
        self.promote_hedge(hedge, timeout)
    }

    fn start_race(&mut self, link: &Link, timeout: Duration) {
        if !self.schedule.get_remaining_wait().is_zero() {
            return;
        }
        let Some(endpoint) = self.rotation.select_endpoint(link) else {
            return self.schedule.postpone_race();
        };
        let (active, mut dispute) = (self.active.as_ref().expect("it is open"), JoinSet::new());
        if active.get_unproved_bytes() >= MIN_DISPUTED_BYTES {
            dispute.spawn(R::is_disputed(
                active.link.clone(),
                self.cursor.clone(),
                endpoint,
            ));
        }
        self.hedge = Some(Hedge {
            dispute,
            stream: self.open_stream(endpoint, timeout),
            race: self.schedule.start_race(),
            start_slot: self.tip.slot,
            active_start_bytes: link.get_byte_count(),
            first_part: None,
        });
    }

    /// Replaces the active stream by `hedge`, and returns its first part if that is the next one.
    fn promote_hedge(&mut self, hedge: Hedge<R>, timeout: Duration) -> Option<Part<R>> {
        let (link, is_aligned) = (&hedge.stream.link, hedge.start_slot == self.tip.slot);
        let proved_slot = hedge.start_slot + hedge.race.hedge.proved_slot_count;
        let part = hedge.first_part.filter(|_| is_aligned);
        let (next_cursor, next_slot) = match &part {
            Some(part) => (&part.cursor, part.tip.slot),
            None => (&self.cursor, self.tip.slot),
        };
        self.active = if !link.has_response() {
            None
        } else if proved_slot == next_slot && is_aligned {
            Some(hedge.stream)
        } else {
            let cursor = next_cursor.clone();
            Some(PartStream::new(&self.pool, link.endpoint, cursor, timeout))
        };
        part
    }

    /// A halt must neither lengthen the timeouts nor replace connections.
    fn classify_failure(&self, link: &Link, error: RequestError) -> RequestError {
        match error {
            RequestError::Timeout(timeout) if self.is_at_tip && link.has_response() => {
                RequestError::Idle(timeout)
            }
            error => error,
        }
    }

    async fn try_remaining_endpoints(
        &mut self,
        attempts: &Attempts,
        error: Error,
    ) -> Result<Part<R>, Error> {
        let (pool, cursor) = (&self.pool, &self.cursor);
        let read_part = |endpoint| {
            let mut stream = PartStream::new(pool, endpoint, cursor.clone(), R::FIRST_TIMEOUT);
            async move {
                match stream.next_part().await {
                    Ok(part) => Ok((stream, part)),
                    Err(StreamError::Failed(error)) => Err(error),
                    Err(StreamError::Outdated) => Err(RequestError::from_transport(
                        "the configuration has changed",
                    )),
                }
            }
        };
        let (_, (stream, part)) =
            (attempts.try_remaining_endpoints(pool, error, read_part)).await?;
        self.active = Some(stream);
        Ok(part)
    }
}

/// Returns the output of `future`, and the time spent in its polls. A reader that is short of CPU time
/// gains nothing from another validator.
async fn measure_busy_time<T>(future: impl Future<Output = T>) -> (T, Duration) {
    let (mut future, mut busy_time) = (pin!(future), Duration::ZERO);
    let output = poll_fn(|context| {
        let polled_at = Instant::now();
        let poll = future.as_mut().poll(context);
        busy_time += polled_at.elapsed();
        poll
    })
    .await;
    (output, busy_time)
}
