//! Divides the cores of this process's affinity between the validators and the load.

use anyhow::Result;

/// Returns the cores on which the calling thread may run, in ascending order.
#[cfg(target_os = "linux")]
pub(crate) fn list_allowed_cores() -> Result<Vec<usize>> {
    let set = nix::sched::sched_getaffinity(nix::unistd::Pid::from_raw(0))?;
    let cores = 0..nix::sched::CpuSet::count();
    Ok(cores.filter(|&core| set.is_set(core) == Ok(true)).collect())
}

/// Other systems have no affinity, so no core can be assigned.
#[cfg(not(target_os = "linux"))]
pub(crate) fn list_allowed_cores() -> Result<Vec<usize>> {
    Ok(Vec::new())
}

/// Restricts `thread` to `cores`; 0 is the calling thread. Its later threads and children inherit that.
#[cfg(target_os = "linux")]
pub(super) fn pin_thread(thread: i32, cores: &[usize]) -> nix::Result<()> {
    let mut set = nix::sched::CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    nix::sched::sched_setaffinity(nix::unistd::Pid::from_raw(thread), &set)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn pin_thread(_thread: i32, _cores: &[usize]) -> nix::Result<()> {
    Err(nix::Error::ENOSYS)
}

/// Restricts every thread of this process to `cores`.
pub(crate) fn pin_own_process(cores: &[usize]) -> Result<()> {
    for entry in std::fs::read_dir("/proc/self/task")? {
        match pin_thread(entry?.file_name().to_string_lossy().parse()?, cores) {
            // The thread has ended since the listing.
            Err(nix::Error::ESRCH) => {}
            result => result?,
        }
    }
    Ok(())
}

/// Disjoint sets of cores.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct CoreAssignment {
    /// The cores of each validator.
    pub validators: Vec<Vec<usize>>,
    /// The cores of the banks, the link proxy and the observers.
    pub load: Vec<usize>,
}

impl CoreAssignment {
    /// Gives the validators the last of `cores`. Returns `None` unless one or more remain for the load.
    pub fn divide_cores(
        cores: &[usize],
        validator_count: usize,
        cores_per_validator: usize,
    ) -> Option<Self> {
        let load_count = (cores.len())
            .checked_sub(validator_count.checked_mul(cores_per_validator)?)
            .filter(|&count| count > 0)?;
        let (load, validators) = cores.split_at(load_count);
        Some(Self {
            validators: validators
                .chunks(cores_per_validator)
                .map(Vec::from)
                .collect(),
            load: load.to_vec(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validators_get_disjoint_allowed_cores_and_leave_one_for_the_load() {
        let expected = CoreAssignment {
            validators: vec![vec![4, 5], vec![8, 9]],
            load: vec![2],
        };
        assert_eq!(
            CoreAssignment::divide_cores(&[2, 4, 5, 8, 9], 2, 2),
            Some(expected)
        );
        assert_eq!(CoreAssignment::divide_cores(&[4, 5, 8, 9], 2, 2), None);
    }
}
