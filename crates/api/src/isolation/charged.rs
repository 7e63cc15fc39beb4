//! Values that own what pays for their memory, so that neither can outlive the other.

use std::marker::PhantomData;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use delmora_types::ChainState;

use super::memory::{ConnectionMemory, Priority, Reservation};
use super::scheduler::Permit;
use crate::error::ApiError;

enum Charge {
    Memory { _reservation: Reservation },
    Permit { _permit: Permit },
}

/// A value that a request keeps while it waits. It cannot be moved out of its charge.
pub(crate) struct Charged<T> {
    value: T,
    _charge: Charge,
}

fn reserve_memory(
    memory: &Arc<ConnectionMemory>,
    byte_count: usize,
    priority: Priority,
) -> Result<Charge, ApiError> {
    let _reservation = memory.start_reservation();
    _reservation.add_bytes(byte_count, priority)?;
    Ok(Charge::Memory { _reservation })
}

impl<T> Charged<T> {
    /// Reserves `byte_count` bytes, and only then runs `build_value`.
    pub fn build(
        memory: &Arc<ConnectionMemory>,
        byte_count: usize,
        priority: Priority,
        build_value: impl FnOnce() -> T,
    ) -> Result<Self, ApiError> {
        Ok(Self {
            _charge: reserve_memory(memory, byte_count, priority)?,
            value: build_value(),
        })
    }

    /// Charges `value` to the client's spare memory, or else keeps the `permit` under which it was built.
    pub fn with_spare_memory_or_permit(
        memory: &Arc<ConnectionMemory>,
        byte_count: usize,
        permit: Permit,
        value: T,
    ) -> Self {
        let charge = reserve_memory(memory, byte_count, Priority::Cache);
        Self {
            value,
            _charge: charge.unwrap_or(Charge::Permit { _permit: permit }),
        }
    }
}

impl<T> Deref for Charged<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Charged<T> {
    fn as_ref(&self) -> &[u8] {
        self.value.as_ref()
    }
}

/// The charge lasts until the HTTP library has dropped its last slice.
impl<T: AsRef<[u8]> + Send + 'static> From<Charged<T>> for Bytes {
    fn from(buffer: Charged<T>) -> Self {
        Self::from_owner(buffer)
    }
}

/// A chain state that is charged to nobody. Each slot has its own, of megabytes in a large network.
/// It is not `Send`, so a handler that keeps one across an `await` does not compile.
pub(crate) struct StateGuard(Arc<ChainState>, PhantomData<*const ()>);

impl From<Arc<ChainState>> for StateGuard {
    fn from(state: Arc<ChainState>) -> Self {
        Self(state, PhantomData)
    }
}

impl Deref for StateGuard {
    type Target = ChainState;

    fn deref(&self) -> &ChainState {
        &self.0
    }
}
