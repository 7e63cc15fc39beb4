//! A static value of which a forked child gets a new one.

use arc_swap::ArcSwapOption;

/// It takes no lock, which another thread could hold during a `fork`. No value is ever dropped.
pub(super) struct ProcessLocal<T: 'static>(ArcSwapOption<(u32, &'static T)>);

impl<T: Default> ProcessLocal<T> {
    pub const fn new() -> Self {
        Self(ArcSwapOption::const_empty())
    }

    pub fn get_value(&self) -> &'static T {
        let process_id = std::process::id();
        loop {
            let current = self.0.load();
            match current.as_deref() {
                Some(&(owner_id, value)) if owner_id == process_id => return value,
                _ => {
                    let value = &*Box::leak(Box::default());
                    (self.0).compare_and_swap(&current, Some((process_id, value).into()));
                }
            }
        }
    }
}
