//! Loads a window from key lists on one thread, which also hashes them, and merges on another.

use std::time::{Duration, Instant};

use delmora_storage::DiskIndex;
use delmora_types::{IndexUpdate, Slot};
use rustix::time::ClockId;

use crate::chain::{Chain, TRANSFERS_PER_SLOT};
use crate::read_clock;

pub fn run_benchmark(chain: &Chain, index: &DiskIndex) {
    let (last_slot, started_at) = (chain.window_slot_count, Instant::now());
    let entry_count = (last_slot * TRANSFERS_PER_SLOT) as f64;
    let report_progress = |stage: &str| {
        let (seconds, statistics) = (started_at.elapsed().as_secs_f64(), index.get_statistics());
        let (keys, expected) = chain.build_lookup(last_slot + 1);
        assert_eq!(index.look_up_keys(&keys).unwrap(), expected);
        println!(
            "{stage} after {seconds:.1} s: {:.2} million entries/s, {:.0} Mbit/s of key lists; per entry {:.2} us of CPU and {:.0} written bytes",
            entry_count / seconds / 1e6,
            entry_count * IndexUpdate::BYTE_SIZE as f64 * 8.0 / seconds / 1e6,
            read_clock(ClockId::ProcessCPUTime).as_secs_f64() * 1e6 / entry_count,
            statistics.written_bytes as f64 / entry_count,
        );
    };
    index.skip_to(chain.build_tip(last_slot));
    std::thread::scope(|scope| {
        let loader = scope.spawn(|| {
            for slot in (1..=last_slot).rev() {
                let updates = chain.build_key_list(slot);
                std::hint::black_box(IndexUpdate::compute_list_hash(&updates, None));
                index
                    .load_key_lists(Slot(slot)..=Slot(slot), 0, &updates)
                    .unwrap();
            }
            report_progress("loaded");
        });
        while !loader.is_finished() {
            std::thread::sleep(Duration::from_millis(100));
            while index.run_maintenance_step(Slot(last_slot)).unwrap() {}
        }
    });
    report_progress("merges on pace");
}
