use super::*;

const HOUR_MS: u64 = 3_600_000;
const YEAR_MS: u64 = 365 * 24 * HOUR_MS;

/// Returns a synchronized clock whose wall clock is an hour ahead of its monotonic clock.
fn create_clock() -> ClusterClock {
    let now = Now {
        monotonic_ms: 0,
        wall_ms: HOUR_MS,
    };
    ClusterClock::from_offset(now, HOUR_MS as i64, true)
}

/// Returns the offset of the local clock, when that of the wall clock is `offset_ms`.
fn read_offset_ms(clock: &mut ClusterClock, monotonic_ms: u64, offset_ms: u64) -> u64 {
    clock.set_time(Now {
        monotonic_ms,
        wall_ms: monotonic_ms + offset_ms,
    });
    clock.get_local_ms() - monotonic_ms
}

#[test]
fn a_forward_step_needs_a_confirmation_however_long_it_lasts() {
    for step_ms in [1_500, HOUR_MS] {
        let mut clock = create_clock();
        for monotonic_ms in [1_000, 301_000, HOUR_MS, YEAR_MS] {
            let offset_ms = read_offset_ms(&mut clock, monotonic_ms, HOUR_MS + step_ms);
            assert_eq!(offset_ms, HOUR_MS, "at {monotonic_ms} ms");
        }
        assert_eq!(clock.get_held_step_ms(), Some(step_ms));
        clock.confirm_wall_clock();
        assert_eq!(clock.get_local_ms(), YEAR_MS + HOUR_MS + step_ms);
        assert_eq!(clock.get_held_step_ms(), None);
    }
}

#[test]
fn an_earlier_step_does_not_admit_a_later_one() {
    for first_offset_ms in [HOUR_MS - 1_500, HOUR_MS + 1_500] {
        let mut clock = create_clock();
        read_offset_ms(&mut clock, 1_000, first_offset_ms);
        for monotonic_ms in [295_000, 310_000, 595_000, YEAR_MS] {
            assert!(read_offset_ms(&mut clock, monotonic_ms, 2 * HOUR_MS) <= HOUR_MS);
        }
    }
}

#[test]
fn a_backward_step_and_its_reversal_apply_at_once() {
    let mut clock = create_clock();
    for (monotonic_ms, offset_ms) in [(1_000, 0), (2_000, 0), (HOUR_MS, HOUR_MS)] {
        assert_eq!(
            read_offset_ms(&mut clock, monotonic_ms, offset_ms),
            offset_ms
        );
    }
}

/// KB606.
#[test]
fn a_backward_step_can_be_reversed_after_restarts() {
    let mut clock = create_clock();
    for monotonic_ms in [1_000, 2_000] {
        read_offset_ms(&mut clock, monotonic_ms, HOUR_MS / 2);
        let record = RuntimeRecord {
            clock_offset_ms: Some(clock.get_accepted_offset_ms()),
            backward_step_ms: clock.get_backward_step_ms(),
            ..RuntimeRecord::FIRST_START
        };
        clock = ClusterClock::from_record(clock.now, Some(record));
    }
    assert_eq!(read_offset_ms(&mut clock, 3_000, 2 * HOUR_MS), HOUR_MS / 2);
    assert_eq!(read_offset_ms(&mut clock, 4_000, HOUR_MS), HOUR_MS);
}

#[test]
fn a_drift_of_500_ppm_is_followed_for_ten_years() {
    let mut clock = create_clock();
    // A time client that only steps corrects 0.9 s every half hour.
    for monotonic_ms in (0..10 * YEAR_MS).step_by(HOUR_MS as usize / 2) {
        let offset_ms = HOUR_MS + monotonic_ms / 2_000;
        assert_eq!(
            read_offset_ms(&mut clock, monotonic_ms, offset_ms),
            offset_ms
        );
    }
}

#[test]
fn a_series_of_small_steps_is_no_drift() {
    let mut clock = create_clock();
    for step_count in 1..4_000 {
        let offset_ms = read_offset_ms(&mut clock, step_count * 100, HOUR_MS + step_count * 900);
        assert_eq!(offset_ms, HOUR_MS + 900);
    }
}

#[test]
fn a_lead_of_the_chain_decays_by_a_sixteenth_of_the_elapsed_time() {
    let mut clock = create_clock();
    clock.raise_floor(2 * HOUR_MS + timing::CLOCK_FLOOR_MARGIN_MS);
    let leads_ms =
        [0, 8, 16, 17].map(|hours| read_offset_ms(&mut clock, hours * HOUR_MS, HOUR_MS) - HOUR_MS);
    assert_eq!(leads_ms, [HOUR_MS, HOUR_MS / 2, 0, 0]);
}
