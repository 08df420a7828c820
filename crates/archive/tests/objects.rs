//! The same checks on a directory and on an S3 server.

use std::os::unix::fs::{MetadataExt, chown};
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mergeledger_archive::{Archive, ArchiveError};

fn check_objects(archive: &Archive) {
    assert_eq!(archive.list_objects("").unwrap(), []);
    assert!(archive.list_directories("").unwrap().is_empty());
    assert!(matches!(archive.read_object("a/b/1"), Err(ArchiveError::NotFound(_))));

    let content = Bytes::from("0123456789");
    for name in ["a", "a", "ab"] {
        archive.create_top_directory(name).unwrap();
    }
    for name in ["a/b/1", "a/b/1", "a/0", "ab/2"] {
        archive.create_object(name, content.clone()).unwrap();
    }
    let result = archive.create_object("a/b/1", "other".into());
    assert!(matches!(result, Err(ArchiveError::AlreadyExists(_))), "{result:?}");
    assert_eq!(archive.read_object("a/b/1").unwrap(), content);
    assert_eq!(archive.read_range("a/b/1", 2..5).unwrap(), "234");
    for range in [8..11, 10..11] {
        let result = archive.read_range("a/b/1", range);
        assert!(matches!(result, Err(ArchiveError::Truncated(_))), "{result:?}");
    }

    let expected = ["a/0", "a/b/1"].map(|name| (name.to_owned(), 10));
    let list_sizes = || {
        let entries = archive.list_objects("a").unwrap().into_iter();
        Vec::from_iter(entries.map(|entry| (entry.name, entry.version.byte_count)))
    };
    assert_eq!(list_sizes(), expected);
    assert_eq!(archive.list_directories("").unwrap(), ["a", "ab"]);

    let get_version = || {
        let version = archive.get_object_version("ab/2").unwrap();
        assert_eq!(archive.list_objects("ab").unwrap()[0].version, version);
        version
    };
    let old_version = get_version();
    // It exceeds the granularity of file times.
    std::thread::sleep(Duration::from_millis(20));
    archive.overwrite_object("ab/2", "9876543210".into()).unwrap();
    assert_ne!(get_version(), old_version);
    assert!(matches!(archive.get_object_version("ab/3"), Err(ArchiveError::NotFound(_))));

    for _ in 0..2 {
        archive.delete_object("a/0").unwrap();
    }
    assert_eq!(list_sizes(), expected[1..]);
}

fn check_concurrent_creation(archive: &Archive) {
    let winners: Vec<u8> = std::thread::scope(|scope| {
        let create =
            |byte| archive.create_object("race", vec![byte; 1 << 20].into()).map(|()| byte);
        let threads: Vec<_> = (0..8).map(|byte| scope.spawn(move || create(byte))).collect();
        threads.into_iter().filter_map(|thread| thread.join().unwrap().ok()).collect()
    });
    assert_eq!(winners, [archive.read_object("race").unwrap()[0]]);
}

fn check_paced_transfers(archive: &Archive) {
    let paced_archive = archive.with_pacing();
    archive.create_top_directory("paced").unwrap();
    let range_bytes = std::thread::available_parallelism().unwrap().get() << 20;
    for byte_count in [0, 1, range_bytes, range_bytes + 1] {
        let (name, start_time) = (format!("paced/{byte_count}"), Instant::now());
        let content = Bytes::from_iter((0..byte_count).map(|index| (index % 251) as u8));
        paced_archive.create_object(&name, content.clone()).unwrap();
        assert!(paced_archive.read_object(&name).unwrap() == content, "{name} differs");
        assert!(byte_count < range_bytes || start_time.elapsed() >= Duration::from_millis(40));
    }
    assert!(matches!(paced_archive.read_object("paced/x"), Err(ArchiveError::NotFound(_))));
}

#[test]
fn directory_stores_objects() {
    let directory = tempfile::tempdir().unwrap();
    let url = format!("{}/new archive", directory.path().display());
    let archive = Archive::open(&url.parse().unwrap()).unwrap();
    check_objects(&archive);
    check_concurrent_creation(&archive);
    check_paced_transfers(&archive);
    assert!(directory.path().join("new archive/a/b/1").is_file());
}

#[test]
fn write_creates_neither_the_archive_nor_a_top_directory() {
    let directory = tempfile::tempdir().unwrap();
    for path in [directory.path().join("unmounted"), directory.path().to_owned()] {
        let archive = Archive::open(&path.to_str().unwrap().parse().unwrap()).unwrap();
        for name in ["a/1", "a/b/c/1"] {
            for write_object in [Archive::create_object, Archive::overwrite_object] {
                let result = write_object(&archive, name, "content".into());
                assert!(matches!(result, Err(ArchiveError::Unavailable { .. })), "{result:?}");
            }
        }
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}

/// Only root can create an entry whose owner differs from that of its directory.
#[test]
fn new_entries_have_the_owner_of_the_archive() {
    let directory = tempfile::tempdir().unwrap();
    let get_owner = |name| directory.path().join(name).metadata().unwrap().uid();
    if get_owner("") == 0 {
        chown(directory.path(), Some(12345), None).unwrap();
    }
    let archive = Archive::open(&directory.path().to_str().unwrap().parse().unwrap()).unwrap();
    archive.create_top_directory("a").unwrap();
    archive.overwrite_object("a/b/c/1", "content".into()).unwrap();
    assert_eq!(["a", "a/b", "a/b/c", "a/b/c/1"].map(get_owner), [get_owner(""); 4]);
}

#[test]
fn root_without_cap_chown_writes_in_a_directory_of_another_user() {
    const VARIABLE: &str = "MERGELEDGER_TEST_ARCHIVE_DIRECTORY";
    if let Ok(path) = std::env::var(VARIABLE) {
        let archive = Archive::open(&path.parse().unwrap()).unwrap();
        archive.overwrite_object("a/1", "content".into()).unwrap();
        archive.overwrite_object("a/b/1", "content".into()).unwrap();
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("a");
    std::fs::create_dir(&path).unwrap();
    // A child process runs this test again, and writes the objects.
    let mut command = Command::new("setpriv");
    if path.metadata().unwrap().uid() == 0 {
        chown(&path, Some(12345), None).unwrap();
        command.args(["--bounding-set", "-chown", "--inh-caps", "-chown"]);
    }
    command.arg(std::env::current_exe().unwrap()).arg("root_without_cap_chown");
    let output = command.env(VARIABLE, directory.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(std::fs::read(path.join("b/1")).unwrap(), b"content");
}

#[test]
fn blocked_directory_times_out() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("object");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let url = directory.path().to_str().unwrap().parse().unwrap();
    let archive = Archive::open_with_timeout(&url, Duration::from_secs(1)).unwrap();
    let message = archive.read_object("object").unwrap_err().to_string();
    assert!(message.contains("no progress for 1s"), "{message}");
}

#[test]
#[ignore = "needs the server of scripts/with-s3-server"]
fn s3_stores_objects() {
    let url = std::env::var("MERGELEDGER_TEST_S3_URL").unwrap().replace('?', "/objects?");
    let archive = Archive::open(&url.parse().unwrap()).unwrap();
    check_objects(&archive);
    check_concurrent_creation(&archive);
    check_paced_transfers(&archive);
    // S3 returns at most 1,000 names per response.
    for index in 0..1010 {
        archive.create_object(&format!("pages/{index}"), Bytes::new()).unwrap();
    }
    assert_eq!(archive.list_objects("pages").unwrap().len(), 1010);
}
