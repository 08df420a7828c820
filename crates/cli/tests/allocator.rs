//! The configuration of the binary's allocator.

use std::process::Command;

/// The heap fills its first arena before the populated one. With the default size, a node would fault
/// in its first GiB under load, and leave a populated GiB unused.
#[test]
fn first_arena_has_the_minimum_size() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_mergeledger"));
    let output = command.arg("--version").env("MIMALLOC_VERBOSE", "1").output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    let (_, tail) = log.split_once("mimalloc: reserved ").unwrap();
    let arena_kib: u64 = tail.split(' ').next().unwrap().parse().unwrap();
    assert!(arena_kib <= 128 << 10, "the first arena has {arena_kib} KiB");
}
