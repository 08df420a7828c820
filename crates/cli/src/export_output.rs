//! The file that stdout of `export payments --cursor` writes to.
//!
//! No sync has confirmed the bytes after the cursor's block. After a failed sync, Linux keeps such
//! bytes readable and never writes them, so they count only once they have been written again.

use std::cell::LazyCell;
use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::{fd::AsFd, unix::fs::FileExt, unix::fs::MetadataExt};

use mergeledger_bulk::export::{is_same_payment_row, parse_payment_row, parse_payment_row_id};
use rustix::fs::{Advice, OFlags, fadvise, fcntl_getfl, fcntl_setfl, fstat};

/// No row of an export is longer.
const MAX_ROW_BYTES: u64 = 64 << 10;

pub struct ExportOutput {
    file: File,
    /// `None` if a service manager has opened a file that this user cannot read.
    reader: Option<File>,
}

impl ExportOutput {
    /// Makes stdout append. Fails for a pipe, a terminal or a deleted file, which cannot be durable.
    pub fn open() -> io::Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        if !file.metadata()?.is_file() {
            return Err(io::Error::other("stdout is not a regular file"));
        }
        // The inherited descriptor is write-only.
        let reader = match File::open("/dev/stdout") {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => None,
            result => Some(result?),
        };
        let output = Self { file, reader };
        output.set_append_mode(true)?;
        output.sync_file()?;
        Ok(output)
    }

    pub fn is_readable(&self) -> bool {
        self.reader.is_some()
    }

    pub fn is_stderr(&self) -> io::Result<bool> {
        let (output, stderr) = (fstat(&self.file)?, fstat(io::stderr())?);
        Ok((output.st_dev, output.st_ino) == (stderr.st_dev, stderr.st_ino))
    }

    pub fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    pub fn sync_file(&self) -> io::Result<()> {
        if self.file.metadata()?.nlink() == 0 {
            return Err(io::Error::other("stdout is a deleted file"));
        }
        self.file.sync_data()
    }

    /// Removes the bytes after the last line break, if `is_removable` accepts them. Later output would
    /// otherwise continue them. Returns whether the file ends with a complete line.
    pub fn remove_partial_line(&self, is_removable: impl Fn(&[u8]) -> bool) -> io::Result<bool> {
        let length = self.get_length()?;
        let start = self.find_line_start(length)?;
        if start < length {
            if !is_removable(&self.read_line(start..length)?) {
                return Ok(false);
            }
            self.file.set_len(start)?;
        }
        Ok(true)
    }

    /// Returns the start of the unconfirmed lines, which is at most `max_offset`. A rotation moves it.
    ///
    /// `is_unconfirmed` returns `None` for a line that no export has printed.
    pub fn find_unconfirmed_start(
        &self,
        max_offset: u64,
        is_unconfirmed: impl Fn(&[u8]) -> Option<bool>,
    ) -> io::Result<u64> {
        let mut start = self.find_line_start(max_offset.min(self.get_length()?))?;
        let mut line_end = start;
        while line_end > 0 {
            let line_start = self.find_line_start(line_end - 1)?;
            match is_unconfirmed(&self.read_line(line_start..line_end)?) {
                Some(true) => start = line_start,
                Some(false) => break,
                None => {}
            }
            line_end = line_start;
        }
        Ok(start)
    }

    /// Writes the lines from `start` on again, so that the next sync covers them, and returns their
    /// range. Truncates the file at the first line with a NUL, which is what a lost write leaves.
    ///
    /// An append-only file cannot be written again, so its lines are read from the device instead.
    pub fn rewrite_lines(&self, start: u64) -> io::Result<Range<u64>> {
        let is_append_only = match self.set_append_mode(false) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => true,
            result => result.and_then(|()| self.set_append_mode(true)).map(|()| false)?,
        };
        if is_append_only {
            // After the sync every page is clean, so Linux evicts also those whose writeback failed.
            self.sync_file()?;
            fadvise(&self.file, 0, None, Advice::DontNeed)?;
        }
        let (mut buffer, mut offset, mut end) = (vec![0; 1 << 16], start, self.get_length()?);
        while offset < end {
            let byte_count = (end - offset).min(buffer.len() as u64);
            let bytes = &mut buffer[..byte_count as usize];
            self.get_reader()?.read_exact_at(bytes, offset)?;
            if let Some(index) = bytes.iter().position(|&byte| byte == 0) {
                end = self.find_line_start(offset + index as u64)?;
                self.file.set_len(end)?;
            }
            if !is_append_only {
                // In append mode, Linux ignores the offset of a write.
                self.set_append_mode(false)?;
                let result = self.file.write_all_at(
                    &bytes[..end.saturating_sub(offset).min(byte_count) as usize],
                    offset,
                );
                self.set_append_mode(true).and(result)?;
            }
            offset += byte_count;
        }
        Ok(start..end)
    }

    /// Returns the suffix of `rows` that the lines in `range` lack, and advances `range` past the rest.
    /// Other lines, such as messages from stderr, may lie between the rows.
    /// Fails if `range` lacks one of `rows` but has a later operation, which the suffix would repeat.
    pub fn skip_printed_rows<'a>(
        &self,
        range: &mut Range<u64>,
        mut rows: &'a [u8],
    ) -> io::Result<&'a [u8]> {
        let mut reader = self.get_reader()?;
        reader.seek(SeekFrom::Start(range.start))?;
        let (mut lines, mut line) =
            (BufReader::new(reader.take(range.end - range.start)), Vec::new());
        let get_format = |row: &[u8]| parse_payment_row(row).map(|(format, _)| format);
        let format = rows.split_inclusive(|&byte| byte == b'\n').next().and_then(get_format);
        let all_rows = rows.split_inclusive(|&byte| byte == b'\n');
        let row_ids =
            LazyCell::new(|| all_rows.filter_map(parse_payment_row_id).collect::<HashSet<_>>());
        while !rows.is_empty() && !range.is_empty() {
            line.clear();
            range.start += lines.read_until(b'\n', &mut line)? as u64;
            if !line.ends_with(b"\n") {
                return Err(io::Error::other("the output was truncated during the export"));
            }
            let row = rows.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
            if is_same_payment_row(row, &line) {
                rows = &rows[row.len()..];
            } else if let Some((line_format, format)) = get_format(&line).zip(format) {
                if line_format != format {
                    let message =
                        "the output has rows after the cursor's block in another --format";
                    return Err(io::Error::other(message));
                }
                let line_id = parse_payment_row_id(&line);
                if line_id != parse_payment_row_id(row)
                    && line_id.is_some_and(|id| row_ids.contains(id))
                {
                    return Err(io::Error::other(
                        "the output's rows after the cursor's block differ from the ledger's; \
                         remove those rows, so that none repeats",
                    ));
                }
            }
        }
        Ok(rows)
    }

    /// Returns the offset after the last line break before `end`.
    fn find_line_start(&self, mut end: u64) -> io::Result<u64> {
        let mut buffer = [0; 4096];
        while end > 0 {
            let start = end.saturating_sub(buffer.len() as u64);
            let bytes = &mut buffer[..(end - start) as usize];
            self.get_reader()?.read_exact_at(bytes, start)?;
            if let Some(index) = bytes.iter().rposition(|&byte| byte == b'\n') {
                return Ok(start + index as u64 + 1);
            }
            end = start;
        }
        Ok(0)
    }

    /// Returns at most [`MAX_ROW_BYTES`].
    fn read_line(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start).min(MAX_ROW_BYTES) as usize];
        self.get_reader()?.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes)
    }

    fn get_reader(&self) -> io::Result<&File> {
        self.reader.as_ref().ok_or_else(|| io::ErrorKind::PermissionDenied.into())
    }

    fn set_append_mode(&self, is_appending: bool) -> io::Result<()> {
        let mut flags = fcntl_getfl(&self.file)?;
        flags.set(OFlags::APPEND, is_appending);
        Ok(fcntl_setfl(&self.file, flags)?)
    }
}
