//! Write-ahead log, checkpoints and history over a disk interface.
