//! How much memory this process may use, and the history index's default share of it.

use std::{fs, path::Path};

/// For the accounts, recent history, buffers and the operating system.
const RESERVED_BYTES: u64 = 1536 << 20;
/// The part of `RESERVED_BYTES` for about 10 million accounts.
pub(crate) const RESERVED_ACCOUNT_TABLE_BYTES: u64 = 896 << 20;
const MIN_INDEX_MEMORY_BYTES: u64 = 128 << 20;

/// Returns `None` if the operating system does not report its memory.
pub fn find_memory_bytes() -> Option<u64> {
    read_memory_limit(Path::new("/"))
}

/// Returns the default of `history_cache_mib`, in bytes, for each of `node_count` nodes on this machine.
pub fn choose_index_memory_bytes(node_count: usize) -> Option<u64> {
    find_memory_bytes().map(|bytes| compute_index_memory_bytes(bytes / node_count.max(1) as u64))
}

fn compute_index_memory_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes.saturating_sub(RESERVED_BYTES) / 5 * 3).max(MIN_INDEX_MEMORY_BYTES)
}

/// Returns the lowest of the machine's memory and the limits of the process's control groups.
fn read_memory_limit(root: &Path) -> Option<u64> {
    let meminfo = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let total = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    let total_kib: u64 = total.trim_end_matches("kB").trim().parse().ok()?;
    let groups = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let limits = groups.lines().filter_map(|line| read_group_limit(root, line));
    Some(limits.fold(total_kib << 10, u64::min))
}

/// `line` is `ID:CONTROLLERS:PATH`. The limits of a group's ancestors apply too. In a container the
/// group may be mounted as the root, which is the last ancestor.
fn read_group_limit(root: &Path, line: &str) -> Option<u64> {
    let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
    let (mount, file_names): (_, &[_]) = match controllers {
        "" => ("sys/fs/cgroup", &["memory.max", "memory.high"]),
        "memory" => ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"]),
        _ => return None,
    };
    let directories = Path::new(group).ancestors().map(|group| root.join(mount).join(group));
    let paths =
        directories.flat_map(|directory| file_names.iter().map(move |name| directory.join(name)));
    // A group without a limit has the text "max".
    paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_limit_from(files: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        for (path, content) in files {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        read_memory_limit(root.path())
    }

    #[test]
    fn lowest_limit_of_the_machine_and_all_enclosing_groups_applies() {
        let meminfo = ("proc/meminfo", "MemTotal:        4000 kB\nMemFree:   1 kB\n");
        assert_eq!(read_limit_from(&[]), None);
        assert_eq!(read_limit_from(&[meminfo]), Some(4_096_000));
        let nested_groups = [
            meminfo,
            ("proc/self/cgroup", "0::/system.slice/node.service\n"),
            ("sys/fs/cgroup/system.slice/node.service/memory.max", "max\n"),
            ("sys/fs/cgroup/system.slice/node.service/memory.high", "3000\n"),
            ("sys/fs/cgroup/system.slice/memory.max", "2000\n"),
        ];
        assert_eq!(read_limit_from(&nested_groups[..3]), Some(4_096_000));
        assert_eq!(read_limit_from(&nested_groups[..4]), Some(3000));
        assert_eq!(read_limit_from(&nested_groups), Some(2000));
        let container = [
            meminfo,
            ("proc/self/cgroup", "5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000\n"),
        ];
        assert_eq!(read_limit_from(&container), Some(1000));
    }

    #[test]
    fn index_takes_three_fifths_of_the_unreserved_memory() {
        let compute_mib = |mib: u64| compute_index_memory_bytes(mib << 20) >> 20;
        assert_eq!([1024, 4096, 16_896].map(compute_mib), [128, 1536, 9216]);
    }
}
