//! The memory allocator and its settings (`journal/memory.md`).

/// Buffers are freed on other threads than they were allocated on, which is slow in glibc.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// All threads share two arenas, so that one reuses what another has freed. A background thread returns
/// pages that stay unused for about 10 s. The environment variable `_RJEM_MALLOC_CONF` overrides this.
#[expect(unsafe_code, reason = "jemalloc reads its settings from this symbol")]
// SAFETY: jemalloc declares it as a weak pointer to a NUL-terminated string.
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 43] = b"narenas:2,background_thread:true,thp:never\0";
