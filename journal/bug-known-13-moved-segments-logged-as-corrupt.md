# known-13: Segments of a moved replica are logged as corrupt

Status: not reached

**Found in** [archive.md](archive.md). **Promise:** F15.

**How it shows.** A replica moves while its history is read: its segments are logged as corrupt: "No such file or directory".

**Suspected cause,** from reading the code. A reader probably outlives the removal of the replica, and `StorageError::from_read_error` (`crates/storage/src/error.rs`) classifies `NotFound` as corruption.

**Test.** None: no attempt showed the message. The attempts delayed a node's opens of its segments by 0.5 and 3 s, while exports read them and replicas moved away.
