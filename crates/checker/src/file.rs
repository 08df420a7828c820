//! The history file: a header line with the format version, then one JSON event per line.
//! From version 2, a complete file ends with [`HistoryEvent::RecordingEnd`].

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rayon::prelude::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::HistoryEvent;

pub const HISTORY_VERSION: u32 = 2;

const MAX_LINE_BYTES: u64 = 256 << 20;
/// Lines are parsed in parallel, in chunks of about this size.
const CHUNK_BYTES: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
struct Header {
    history_version: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("cannot access history file {}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("line {line_number} of history file {} is malformed: {error}", path.display())]
    Malformed { path: PathBuf, line_number: usize, error: serde_json::Error },
    #[error(
        "history file {} has version {version}, but this build reads versions 1 to {HISTORY_VERSION}",
        path.display()
    )]
    UnsupportedVersion { path: PathBuf, version: u32 },
}

/// Appends events to a history file. Threads can share it: they serialize outside its lock.
pub struct HistoryWriter {
    path: PathBuf,
    file: Mutex<BufWriter<File>>,
}

impl HistoryWriter {
    /// Creates or truncates the file at `path`.
    pub fn create(path: &Path) -> Result<Self, HistoryError> {
        let file = File::create(path).map_err(convert_io_error(path))?;
        let writer = Self { path: path.to_owned(), file: Mutex::new(BufWriter::new(file)) };
        writer.write_lines([Header { history_version: HISTORY_VERSION }])?;
        Ok(writer)
    }

    pub fn write_events(
        &self,
        events: impl IntoIterator<Item = HistoryEvent>,
    ) -> Result<(), HistoryError> {
        self.write_lines(events)
    }

    /// Marks the history as complete, and flushes it. Every submission must have an event by now.
    pub fn finish_recording(&self) -> Result<(), HistoryError> {
        self.write_events([HistoryEvent::RecordingEnd])?;
        self.access_file(BufWriter::flush)
    }

    fn write_lines(&self, lines: impl IntoIterator<Item: Serialize>) -> Result<(), HistoryError> {
        let mut bytes = Vec::new();
        for line in lines {
            serde_json::to_writer(&mut bytes, &line).expect("every event has a JSON form");
            bytes.push(b'\n');
        }
        self.access_file(|file| file.write_all(&bytes))
    }

    fn access_file(
        &self,
        access: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
    ) -> Result<(), HistoryError> {
        let mut file = self.file.lock().expect("no writer panics while it holds the lock");
        access(&mut file).map_err(convert_io_error(&self.path))
    }
}

/// Passes the events of the file at `path` to `visit`, in order. Skips blank lines.
/// Returns whether the file is complete, which one of version 1 is assumed to be.
pub fn read_history_file(
    path: &Path,
    mut visit: impl FnMut(HistoryEvent),
) -> Result<bool, HistoryError> {
    let mut reader = BufReader::new(File::open(path).map_err(convert_io_error(path))?);
    let mut read_chunk =
        |min_bytes| read_lines(&mut reader, min_bytes).map_err(convert_io_error(path));
    let header: Header = parse_line(path, 1, &read_chunk(1)?.concat())?;
    if !(1..=HISTORY_VERSION).contains(&header.history_version) {
        let version = header.history_version;
        return Err(HistoryError::UnsupportedVersion { path: path.to_owned(), version });
    }
    let (mut line_number, mut is_complete) = (2, header.history_version == 1);
    loop {
        let lines = read_chunk(CHUNK_BYTES)?;
        if lines.is_empty() {
            return Ok(is_complete);
        }
        let parse_event = |(index, line): (usize, &Vec<u8>)| {
            (!line.trim_ascii().is_empty()).then(|| parse_line(path, line_number + index, line))
        };
        for event in lines.par_iter().enumerate().filter_map(parse_event).collect::<Vec<_>>() {
            match event? {
                HistoryEvent::RecordingEnd => is_complete = true,
                event => visit(event),
            }
        }
        line_number += lines.len();
    }
}

/// Reads lines up to a total of `min_bytes` or the end of the file. A line over `MAX_LINE_BYTES`
/// is split, and so fails to parse.
fn read_lines(reader: &mut impl BufRead, min_bytes: usize) -> io::Result<Vec<Vec<u8>>> {
    let (mut lines, mut byte_count) = (Vec::new(), 0);
    while byte_count < min_bytes {
        let mut line = Vec::new();
        if reader.take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        byte_count += line.len() + size_of::<HistoryEvent>();
        lines.push(line);
    }
    Ok(lines)
}

fn parse_line<T: DeserializeOwned>(
    path: &Path,
    line_number: usize,
    line: &[u8],
) -> Result<T, HistoryError> {
    serde_json::from_slice(line).map_err(|error| HistoryError::Malformed {
        path: path.to_owned(),
        line_number,
        error,
    })
}

fn convert_io_error(path: &Path) -> impl FnOnce(io::Error) -> HistoryError {
    |error| HistoryError::Io { path: path.to_owned(), error }
}
