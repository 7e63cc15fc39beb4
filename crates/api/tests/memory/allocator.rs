//! An allocator that counts the live bytes of a group of threads.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

thread_local! {
    static COUNTER: Cell<Option<&'static ByteCounter>> = const { Cell::new(None) };
}

#[derive(Default)]
pub struct ByteCounter {
    live_bytes: AtomicIsize,
    peak_bytes: AtomicIsize,
}

impl ByteCounter {
    pub fn create() -> &'static Self {
        Box::leak(Box::default())
    }

    /// Counts what the calling thread allocates and frees from now on.
    pub fn attach_thread(&'static self) {
        COUNTER.set(Some(self));
    }

    pub fn get_live_bytes(&self) -> isize {
        self.live_bytes.load(Relaxed)
    }

    /// Returns the maximum since the last call.
    pub fn take_peak_bytes(&self) -> isize {
        self.peak_bytes.swap(self.get_live_bytes(), Relaxed)
    }
}

fn add_bytes(byte_count: isize) {
    if let Some(counter) = COUNTER.get() {
        let live_bytes = counter.live_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        counter.peak_bytes.fetch_max(live_bytes, Relaxed);
    }
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[expect(unsafe_code, reason = "an allocator implements an unsafe trait")]
// SAFETY: both methods pass their arguments to `System`, and counting does not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add_bytes(layout.size() as isize);
        // SAFETY: the caller upholds the contract of `GlobalAlloc::alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        add_bytes(-(layout.size() as isize));
        // SAFETY: `System` has allocated `pointer` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}
