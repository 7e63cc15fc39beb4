//! The failure detector (L7). Watchers raise an alarm when a heartbeat is overdue, each validator then
//! probes the peer itself, and a peer that does not answer is silent. See `journal/failure-detector.md`.

mod disk;
mod execution;
mod health;
mod heartbeats;
mod load;
mod rate_limit;

use delmora_types::ValidatorIndex;

use self::disk::DiskMonitor;
use self::execution::ExecutionMonitor;
pub(crate) use self::health::HealthReporter;
use self::heartbeats::Heartbeats;
use self::load::LoadMonitor;
use self::rate_limit::RateLimit;
use crate::context::Context;
use crate::data::{BlockStore, DataStore};
use crate::message::Liveness;
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::validator_table::ValidatorTable;
use crate::{Event, Message, timing};

#[derive(Clone, Copy)]
struct Probe {
    /// The time of the peer's last message before it. Any later one answers it.
    last_message_ms: u64,
    deadline_ms: u64,
}

#[derive(Default)]
struct PeerState {
    probe: Option<Probe>,
    /// The sender and the time of the last alarm about this peer that started no probe.
    alarm: Option<(ValidatorIndex, u64)>,
    /// The alarms that this peer may raise.
    alarm_limit: RateLimit<12, 1_000>,
}

#[derive(Default)]
pub(crate) struct FailureDetector {
    heartbeats: Heartbeats,
    disk: DiskMonitor,
    execution: ExecutionMonitor,
    load: LoadMonitor,
    peers: ValidatorTable<PeerState>,
    /// The peers whose probe the next poll sends.
    unsent_probes: Vec<ValidatorIndex>,
    full_probe_limit: RateLimit<2, 2_000>,
    /// Nothing is due before this time.
    next_check_ms: u64,
}

impl FailureDetector {
    pub fn apply_membership(&mut self, context: &Context) {
        self.heartbeats.apply_membership(context);
    }

    /// The peer may be a new process, or have lost its `Unwatch`.
    pub fn record_link_reset(&mut self, peer: ValidatorIndex) {
        self.heartbeats.stop_watching(peer);
    }

    /// Load slows the fsyncs of all validators, and delays their results in this thread's queue.
    fn get_slow_sync_ms(&self, context: &Context) -> u64 {
        (context.get_timing_with(0))
            .get_slow_sync_ms(self.heartbeats.get_fastest_sync_ms().unwrap_or(0))
    }

    /// D7: returns the typical duration of an fsync that neither this validator nor a watched peer undercuts.
    pub fn get_common_sync_ms(&self) -> u64 {
        (self.heartbeats.get_fastest_sync_ms().unwrap_or(0)).min(self.disk.get_typical_ms())
    }

    /// D6: returns [`timing::Timing::sync_delay_ms`]. The pending fsync shows a stall before any view has failed.
    /// No peer's report is needed: this validator's own timeout would wait for its disk too.
    pub fn get_sync_delay_ms(&self, context: &Context, outbox: &Outbox) -> u64 {
        let pending_ms = outbox.get_pending_sync_ms(context.now.monotonic_ms);
        timing::get_sync_delay_ms(self.disk.get_peak_ms().max(pending_ms))
    }

    pub fn record_sync(&mut self, context: &Context, requested_ms: u64) {
        let duration_ms = context.now.monotonic_ms - requested_ms;
        (self.disk).record_sync(requested_ms, duration_ms, self.get_slow_sync_ms(context));
    }

    pub fn record_load(&mut self, context: &Context, busy_percent: u8) {
        let peer_percent = self.heartbeats.get_lowest_busy_percent().unwrap_or(u8::MAX);
        (self.load).record_load(context.now.monotonic_ms, busy_percent, peer_percent);
    }

    /// L8.
    pub fn is_overloaded(&self, context: &Context) -> bool {
        self.load.is_overloaded(context.now.monotonic_ms)
    }

    /// L8: returns whether this validator's receipts are late because it is one of few slow ones. A bank
    /// that moves sends its open transfers again, so none should while it or the chain has a backlog.
    pub fn is_impaired_by_load(&mut self, context: &Context, store: &DataStore) -> bool {
        let (chain, own_index) = (&context.chain, context.own_index);
        let is_current = store.blocks.find_last_certified(chain.delivered) <= chain.get_finalized();
        let should_move = || {
            context.peers.is_one_of_few_slow(own_index)
                && !context.is_behind()
                && !store.pool.has_backlog(own_index)
        };
        (self.execution).update_impairment(context.now.monotonic_ms, is_current, should_move)
    }

    /// L8. An fsync that does not complete counts too.
    pub fn is_disk_slow(&self, context: &Context, outbox: &Outbox) -> bool {
        let pending_ms = outbox.get_pending_sync_ms(context.now.monotonic_ms);
        self.disk.is_slow()
            || (pending_ms.checked_sub(timing::DISK_SETTLING_MS))
                .is_some_and(|excess_ms| excess_ms >= self.get_slow_sync_ms(context))
    }

    /// L8.
    pub fn is_execution_lagging(&mut self, context: &Context, blocks: &BlockStore) -> bool {
        let (now_ms, chain) = (context.now.monotonic_ms, &context.chain);
        let get_certified = || blocks.find_last_certified(chain.delivered);
        (self.execution).update_verdict(now_ms, chain.get_finalized(), get_certified)
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        sender: ValidatorIndex,
        message: Liveness,
    ) {
        match message {
            Liveness::Heartbeat(heartbeat) => {
                let due_ms = self.heartbeats.record_heartbeat(context, sender, heartbeat);
                self.schedule_check(context, due_ms);
            }
            Liveness::Unwatch => self.heartbeats.stop_watching(sender),
            Liveness::Alarm(peer) => self.handle_alarm(context, sender, peer),
            Liveness::Health(health) => context.peers.record_health(sender, health),
            Liveness::Acknowledgement(_) => unreachable!("the origin handles acknowledgements"),
        }
    }

    /// One alarm is often a lost packet, so it takes a second to start a probe: another watcher's, or
    /// the same watcher's repeat.
    fn handle_alarm(&mut self, context: &Context, sender: ValidatorIndex, peer: ValidatorIndex) {
        let now_ms = context.now.monotonic_ms;
        let is_quiet = (context.peers.get_last_message_ms(peer))
            .is_some_and(|last_message_ms| last_message_ms + timing::JITTER_MS < now_ms);
        if !is_quiet
            || !context.peers.is_heard(peer)
            || !self.peers[sender].alarm_limit.try_acquire(now_ms)
        {
            return;
        }
        let is_second = (self.peers[peer].alarm.take()).is_some_and(|(first_sender, first_ms)| {
            let age_ms = now_ms - first_ms;
            age_ms <= 2 * timing::ALARM_REPEAT_DELAY_MS
                && (first_sender != sender || age_ms >= timing::ALARM_REPEAT_DELAY_MS / 2)
        });
        if is_second {
            // No view ends sooner if the quorum's last member is found silent, so a mistake is the only risk.
            let delay_ms = match context.peers.has_spare_voter() {
                true => 0,
                false => timing::RETRANSMISSION_MS,
            };
            self.start_probe(
                context,
                peer,
                context.peers.get_round_trip_ms(peer) + delay_ms,
            );
        } else {
            self.peers[peer].alarm = Some((sender, now_ms));
        }
    }

    /// The answer is due after `wait_ms` and the slack. Does nothing if `peer` is silent, disconnected, or has not answered the last probe yet.
    fn start_probe(&mut self, context: &Context, peer: ValidatorIndex, wait_ms: u64) {
        let (peers, state) = (&context.peers, &mut self.peers[peer]);
        let Some(last_message_ms) = peers.get_last_message_ms(peer) else {
            return;
        };
        let is_pending =
            (state.probe).is_some_and(|probe| probe.last_message_ms == last_message_ms);
        if is_pending || !peers.is_heard(peer) {
            return;
        }
        let now_ms = context.now.monotonic_ms;
        state.probe = Some(Probe {
            last_message_ms,
            deadline_ms: now_ms + wait_ms + peers.get_timing().get_probe_slack_ms(),
        });
        self.unsent_probes.push(peer);
        self.schedule_check(context, now_ms);
    }

    /// A check that is overdue keeps its time, which shows how long this process was paused.
    fn schedule_check(&mut self, context: &Context, due_ms: u64) {
        self.next_check_ms = (self.next_check_ms).min(due_ms.max(context.now.monotonic_ms));
    }

    /// Sends heartbeats and alarms, marks silent peers, and returns the peers to probe.
    pub fn run_due_work(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
    ) -> Vec<ValidatorIndex> {
        let now_ms = context.now.monotonic_ms;
        if let Some(delay_ms) = now_ms.checked_sub(self.next_check_ms) {
            // After a pause of this process, its peers' messages wait in other threads' queues.
            if delay_ms > context.peers.get_timing().get_probe_slack_ms() / 2 {
                context.peers.record_own_pause();
            }
            let heartbeat_ms = self.heartbeats.send_due_heartbeats(
                context,
                outbox,
                self.disk.get_typical_ms(),
                self.load.get_typical_percent(),
            );
            let watch_ms = self.raise_alarms(context, outbox);
            let probe_ms = self.check_probes(context, outbox);
            self.next_check_ms = heartbeat_ms.min(watch_ms).min(probe_ms);
        }
        outbox.timers.set_timer(Timer::Detector, self.next_check_ms);
        (self.unsent_probes.iter()).for_each(|_| outbox.count_event(Event::PeerProbed));
        std::mem::take(&mut self.unsent_probes)
    }

    /// Returns when the next alarm is due.
    fn raise_alarms(&mut self, context: &Context, outbox: &mut Outbox) -> u64 {
        let peers = &context.peers;
        let result = (self.heartbeats).check_watches(context, peers.get_silence_counted_from_ms());
        for peer in result.alarms {
            if peers.is_quorum_reachable() {
                let mut recipients = context.get_all_peers();
                recipients.retain(|other| {
                    *other != peer && peers.is_heard(*other) && !peers.is_legacy(*other)
                });
                outbox.count_event(Event::AlarmRaised);
                outbox.send_message(recipients, Message::Liveness(Liveness::Alarm(peer)));
                self.handle_alarm(context, context.own_index, peer);
            }
        }
        // The probes share one deadline. Otherwise a validator that is cut off would still count a
        // quorum when it finds its nearest peers silent.
        if result.are_all_overdue && self.full_probe_limit.try_acquire(context.now.monotonic_ms) {
            for peer in context.get_all_peers() {
                let round_trip_ms = peers.get_round_trip_ms(peer);
                let far_round_trip_ms = peers.get_timing().far_round_trip_ms;
                self.start_probe(context, peer, round_trip_ms.max(far_round_trip_ms));
            }
        }
        result.next_due_ms
    }

    /// Probes the peers whose periodic status is overdue, marks those that have not answered a probe,
    /// and returns when the next of these is due.
    fn check_probes(&mut self, context: &mut Context, outbox: &mut Outbox) -> u64 {
        let now_ms = context.now.monotonic_ms;
        let earliest_ms = context.peers.get_silence_counted_from_ms();
        let status_timeout_ms = context.peers.get_status_period_ms()
            + context.peers.get_timing().get_silence_slack_ms();
        let (mut silent, mut next_due_ms) = (Vec::new(), u64::MAX);
        for (identity, _) in context.membership.iter_peers() {
            let peer = identity.index;
            let last_message_ms = context.peers.get_last_message_ms(peer);
            let Some(last_message_ms) = last_message_ms.filter(|_| context.peers.is_heard(peer))
            else {
                continue;
            };
            (self.peers[peer].probe).take_if(|probe| probe.last_message_ms != last_message_ms);
            let status_due_ms = (last_message_ms + status_timeout_ms).max(earliest_ms);
            if status_due_ms <= now_ms {
                // Only this link has been late, so it may be retransmitting.
                let wait_ms = context.peers.get_round_trip_ms(peer) + timing::RETRANSMISSION_MS;
                self.start_probe(context, peer, wait_ms);
            }
            let due_ms = (self.peers[peer].probe)
                .map_or(status_due_ms, |probe| probe.deadline_ms.max(earliest_ms));
            if due_ms <= now_ms {
                silent.push(peer);
            } else {
                next_due_ms = next_due_ms.min(due_ms);
            }
        }
        for peer in silent {
            self.peers[peer].probe = None;
            outbox.count_event(Event::PeerFoundSilent);
            context.peers.record_silence(peer);
        }
        next_due_ms
    }
}
