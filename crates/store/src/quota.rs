//! The default limit on live data, which grows with the memory that the member may use.

use std::path::Path;

/// The default on any machine.
const LEAST_BYTES: u64 = 16 << 30;

/// By the sizing rule, a member needs twice its live data, half as much for history, and 1 GiB.
pub(crate) fn default_bytes() -> u64 {
    fitting(memory_limit(Path::new("/")).unwrap_or(0))
}

fn fitting(memory: u64) -> u64 {
    LEAST_BYTES.max(memory.saturating_sub(1 << 30) / 5 * 2)
}

/// The least of the machine's memory and the limits of this process's control groups.
fn memory_limit(root: &Path) -> Option<u64> {
    let read = |path: &Path| std::fs::read_to_string(root.join(path)).ok();
    let machine = read(Path::new("proc/meminfo"))?;
    let kibibytes = machine
        .lines()
        .find_map(|it| it.strip_prefix("MemTotal:"))?;
    let mut limit = kibibytes.strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10;
    for line in read(Path::new("proc/self/cgroup"))?.lines() {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, file) = match controllers {
            "" => ("sys/fs/cgroup", "memory.max"),
            "memory" => ("sys/fs/cgroup/memory", "memory.limit_in_bytes"),
            _ => continue,
        };
        let limit_of = |group| {
            read(&Path::new(mount).join(group).join(file))?
                .trim()
                .parse()
                .ok()
        };
        let limits = Path::new(group).ancestors().filter_map(limit_of);
        limit = limits.fold(limit, u64::min);
    }
    Some(limit)
}

#[test]
fn the_quota_follows_the_tightest_limit_on_memory() {
    let root = tempfile::tempdir().unwrap();
    let quota_after = |path: &str, text: &str| {
        let path = root.path().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text).unwrap();
        fitting(memory_limit(root.path()).unwrap_or(0)) >> 30
    };
    let gibibytes = |count: u64| format!("{}\n", count << 30);
    let machine = format!("MemTotal:  {} kB\nMemFree: 1 kB\n", 251 << 20);
    assert_eq!(quota_after("proc/meminfo", &machine), 16);
    assert_eq!(
        quota_after("proc/self/cgroup", "4:memory:/c\n0::/a/b\n"),
        100
    );
    assert_eq!(quota_after("sys/fs/cgroup/a/b/memory.max", "max\n"), 100);
    assert_eq!(
        quota_after("sys/fs/cgroup/a/memory.max", &gibibytes(101)),
        40
    );
    // In a container, the root of the mount is the process's own group.
    let first_version = "sys/fs/cgroup/memory/memory.limit_in_bytes";
    assert_eq!(quota_after(first_version, &gibibytes(51)), 20);
    assert_eq!(quota_after(first_version, &gibibytes(8)), 16);
}
