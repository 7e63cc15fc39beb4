//! Members pay, edit, renew, cancel and migrate at random, across the switch to version 4. The
//! checks read only the outcomes, and restate no rule of execution.

use std::collections::{BTreeMap, HashSet};

use delmora_types::mutation::{ENABLED_MUTATION, WindowMutation};
use delmora_types::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::chain::*;

const SEED_COUNT: u64 = 60;
const QUOTA: u64 = 16;

#[derive(Default)]
struct Member {
    /// What version 3 paid, apart from the ids that an import has confirmed.
    unimported: Vec<ImportedId>,
    has_ended_migration: bool,
    permanent_count: u64,
}

struct Model {
    chain: Chain,
    rng: StdRng,
    keys: Vec<TransferKey>,
    sent: Vec<TransferBody>,
    members: [Member; MEMBER_COUNT as usize],
    /// The slot and the timestamp of the last use of each id.
    uses: BTreeMap<TransferKey, (Slot, u64)>,
    /// The ids whose whole absence a validator would have attested.
    absent_keys: HashSet<TransferKey>,
    /// The permanent entries of members that have migrated, which never change.
    final_entries: BTreeMap<TransferKey, IndexEntry>,
    seen_outcomes: HashSet<Outcome>,
    import_allowance: u64,
}

fn require(condition: bool, violation: &'static str) -> Result<(), &'static str> {
    condition.then_some(()).ok_or(violation)
}

impl Model {
    fn draw_key(&mut self) -> TransferKey {
        if self.keys.is_empty() || self.rng.random_bool(0.25) {
            // No UUIDv7 is paid over a window early: that is the stated limit of the migration.
            let time_ms =
                self.chain.get_time_ms() + WINDOW_MS - self.rng.random_range(0..3 * WINDOW_MS);
            let id = match self.rng.random_bool(0.5) {
                true => make_dated_id(time_ms, self.keys.len().to_be_bytes()),
                false => (self.keys.len() as u128).to_be_bytes(),
            };
            self.keys
                .push(build_key(self.rng.random_range(0..MEMBER_COUNT), id));
        }
        let recent_count = [1, 8, usize::MAX][self.rng.random_range(0..3)];
        let start = self.keys.len().saturating_sub(recent_count);
        *self.keys[start..].choose(&mut self.rng).unwrap()
    }

    fn draw_body(&mut self) -> TransferBody {
        let (key, now_ms) = (self.draw_key(), self.chain.get_time_ms());
        let expires_at_ms = now_ms + self.rng.random_range(0..WINDOW_MS + 400) - 200;
        let marker_key = TransferKey {
            id: make_dated_id(now_ms, self.sent.len().to_be_bytes()),
            ..key
        };
        let member = &self.members[key.debtor_member.0 as usize];
        let has_markers = self.chain.ledger.state.get_identity().is_some();
        match self.rng.random_range(0..20) {
            0..3 if !self.sent.is_empty() => self.sent.choose(&mut self.rng).unwrap().clone(),
            3..5 if has_markers => Marker::Cancel.to_body(key, expires_at_ms),
            5 if has_markers && member.has_ended_migration => {
                let import = build_import(&build_payment(key, 9, 0), Slot(30));
                Marker::Import(vec![import]).to_body(marker_key, 0)
            }
            5 if has_markers && member.unimported.is_empty() => Marker::Migrated.to_body(
                TransferKey {
                    id: derive_migrated_marker_id(),
                    ..key
                },
                expires_at_ms,
            ),
            5 if has_markers => {
                let imports = member.unimported.choose_multiple(&mut self.rng, 8).copied();
                Marker::Import(imports.collect()).to_body(marker_key, 0)
            }
            6..9 => build_payment(key, 1, 0),
            _ => build_payment(key, self.rng.random_range(1..3), expires_at_ms),
        }
    }

    fn check_use(&mut self, body: &TransferBody, timestamp_ms: u64) -> Result<(), &'static str> {
        let (transfer, slot) = (encode_body(body), self.chain.get_slot());
        let key = transfer.as_ref().get_key();
        let member = &mut self.members[key.debtor_member.0 as usize];
        let earlier_use = self.uses.insert(key, (slot, timestamp_ms));
        let identity = self.chain.ledger.state.get_identity();
        if identity.is_none_or(|identity| slot < identity.first_slot) {
            member.unimported.push(build_import(body, slot));
            return Ok(());
        }
        require(earlier_use.is_none(), "an id was used twice")?;
        require(!self.absent_keys.contains(&key), "an absent id was used")?;
        match transfer.as_ref().get_marker() {
            Some(Marker::Import(imports)) => member.unimported.retain(|id| !imports.contains(id)),
            Some(Marker::Migrated) => member.has_ended_migration = true,
            _ => {}
        }
        member.permanent_count += u64::from(key.get_time_ms().is_none());
        let limit = match transfer.as_ref().is_marker() || key.get_time_ms().is_some() {
            true => QUOTA,
            false => QUOTA * 7 / 8,
        };
        require(member.permanent_count <= limit, "a quota was exceeded")
    }

    fn check_state(&mut self) -> Result<(), &'static str> {
        let (state, index) = (&self.chain.ledger.state, &self.chain.ledger.index);
        let Some(identity) = state.get_identity() else {
            return Ok(());
        };
        for &key in &self.keys {
            let member = identity.get_member(key.debtor_member);
            require(
                member.import_count <= self.import_allowance,
                "an allowance was exceeded",
            )?;
            let permanent_entry =
                (index.get(&key)).filter(|entry| entry.retain_until_ms == IndexEntry::PERMANENT);
            if member.is_migrated
                && let Some(entry) = permanent_entry
            {
                require(
                    self.final_entries.entry(key).or_insert(*entry) == entry,
                    "a final answer changed",
                )?;
            }
            let claim = AbsenceClaim {
                key,
                expires_at_ms: AbsenceClaim::WHOLE_ID,
            };
            if let Some(HistoryQuery {
                deadline_ms: Some(deadline_ms),
                ..
            }) = state.find_history_query(&claim)
            {
                // A validator sees a permanent entry, and one whose retention spans the deadline.
                let is_visible = |(_, time_ms): &(_, u64)| {
                    (*time_ms..=index[&key].retain_until_ms).contains(&deadline_ms)
                };
                if permanent_entry.is_none() && !self.uses.get(&key).is_some_and(is_visible) {
                    require(!self.uses.contains_key(&key), "a used id is absent")?;
                    self.absent_keys.insert(key);
                }
            }
        }
        Ok(())
    }

    fn run_block(&mut self) -> Result<(), &'static str> {
        let bodies = Vec::from_iter((0..self.rng.random_range(0..8)).map(|_| self.draw_body()));
        let delay_ms = [0, 0, 0, 100, 700][self.rng.random_range(0..5)];
        let timestamp_ms = self.chain.get_time_ms() + delay_ms;
        for (body, outcome) in bodies
            .iter()
            .zip(self.chain.append_bodies(&bodies, delay_ms))
        {
            self.seen_outcomes.insert(outcome);
            if outcome.uses_id() {
                require(
                    (outcome == Outcome::Marked) == body.currency.starts_with('#'),
                    "a marker was paid",
                )?;
                self.check_use(body, timestamp_ms)?;
            }
        }
        self.sent.extend(bodies);
        self.check_state()
    }
}

fn run_seed(seed: u64) -> Result<HashSet<Outcome>, &'static str> {
    let mut model = Model {
        chain: Chain::new(3, None),
        rng: StdRng::seed_from_u64(seed),
        keys: Vec::new(),
        sent: Vec::new(),
        members: Default::default(),
        uses: BTreeMap::new(),
        absent_keys: HashSet::new(),
        final_entries: BTreeMap::new(),
        seen_outcomes: HashSet::new(),
        import_allowance: [10, 1_000][seed as usize % 2],
    };
    (0..30).try_for_each(|_| model.run_block())?;
    model.chain.schedule_version_4();
    while model.chain.ledger.state.get_identity().is_none() {
        model.run_block()?;
    }
    model.chain.set_limits(None, QUOTA, model.import_allowance);
    (0..200).try_for_each(|_| model.run_block())?;
    Ok(model.seen_outcomes)
}

#[test]
fn no_id_is_used_twice_and_no_final_answer_changes() {
    let mut outcomes = HashSet::new();
    for seed in 0..SEED_COUNT {
        outcomes
            .extend(run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    assert_eq!(outcomes.len(), 8, "{outcomes:?}");
}

#[test]
fn the_model_detects_the_removal_of_each_rule() {
    for (mutation, expected) in [
        (WindowMutation::IgnoreIdRange, "used"),
        (WindowMutation::ForgetPermanentId, "an id was used twice"),
        (WindowMutation::AcceptUnmigrated, "an id was used twice"),
        (WindowMutation::IgnoreQuota, "a quota was exceeded"),
        (
            WindowMutation::ReserveNothingForMarkers,
            "a quota was exceeded",
        ),
        (
            WindowMutation::IgnoreImportAllowance,
            "an allowance was exceeded",
        ),
        (
            WindowMutation::ImportAfterMigration,
            "a final answer changed",
        ),
        (WindowMutation::AttestUnmigratedId, "a used id is absent"),
        (WindowMutation::AttestBeforeDeadline, "used"),
    ] {
        ENABLED_MUTATION.set(Some(mutation));
        let is_detected =
            |seed| run_seed(seed).is_err_and(|violation| violation.contains(expected));
        assert!((0..SEED_COUNT).any(is_detected), "{mutation:?}");
    }
}
