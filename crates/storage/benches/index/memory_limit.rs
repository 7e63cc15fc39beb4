//! Limits this process's memory, page cache included.

use std::fs;
use std::path::{Path, PathBuf};

/// Dropping it leaves and removes the cgroup.
pub struct MemoryLimit {
    original: PathBuf,
    limited: PathBuf,
    peak_file: &'static str,
}

fn move_process(cgroup: &Path) {
    fs::write(cgroup.join("cgroup.procs"), std::process::id().to_string()).unwrap();
}

impl MemoryLimit {
    pub fn enter_cgroup(limit_mib: u64) -> Self {
        let memberships = fs::read_to_string("/proc/self/cgroup").unwrap();
        let find_path = |marker| {
            (memberships.lines()).find_map(|line| Some(line.split_once::<&str>(marker)?.1))
        };
        let name = format!("delmora-index-{}", std::process::id());
        let (original, limited, limit_file, peak_file) = if let Some(path) = find_path(":memory:/")
        {
            let original = Path::new("/sys/fs/cgroup/memory").join(path);
            (
                original.clone(),
                original.join(name),
                "memory.limit_in_bytes",
                "memory.max_usage_in_bytes",
            )
        } else {
            // In version 2, a cgroup that has processes cannot limit its children.
            let (root, path) = (
                Path::new("/sys/fs/cgroup"),
                Path::new(find_path("::/").unwrap()),
            );
            (
                root.join(path),
                root.join(path.with_file_name(name)),
                "memory.max",
                "memory.peak",
            )
        };
        fs::create_dir(&limited).unwrap();
        fs::write(limited.join(limit_file), (limit_mib << 20).to_string()).unwrap();
        move_process(&limited);
        Self {
            original,
            limited,
            peak_file,
        }
    }
}

impl Drop for MemoryLimit {
    fn drop(&mut self) {
        if let Ok(peak_bytes) = fs::read_to_string(self.limited.join(self.peak_file)) {
            println!("peak of the cgroup {} bytes", peak_bytes.trim());
        }
        move_process(&self.original);
        fs::remove_dir(&self.limited).unwrap();
    }
}
