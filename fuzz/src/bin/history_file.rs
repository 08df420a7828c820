//! Segments, index runs and checkpoint files: the input replaces one file of a valid history.
//!
//! That file gets a name that records its end, or its base name, which the migration then reads.

#![no_main]

use std::sync::LazyLock;

use bytes::Buf;
use mergeledger_fuzz::{define_target, files::*, prepend_selector, split_selector};
use mergeledger_storage::{Disk, MemoryDisk, PAGE_BYTES};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

define_target!(create_seeds, run_input);

const TRAILER_BYTES: usize = 32;

static FILES: LazyLock<Vec<(String, Vec<u8>)>> = LazyLock::new(|| {
    let disk = MemoryDisk::new(0);
    write_history(&disk);
    let mut names = disk.list_files("").unwrap();
    // With that list, a start would quarantine the replacement before it reaches a decoder.
    names.retain(|name| !name.ends_with("-own-files"));
    names.iter().map(|name| (name.clone(), read_file(&disk, name))).collect()
});

/// A seed is a selector, the trailer, and then the rest of the file without its padding.
fn create_seeds() -> Vec<Vec<u8>> {
    let create_seed = |(index, (_, bytes)): (_, &(_, Vec<u8>))| {
        let (content, trailer) = bytes.split_at(bytes.len() - TRAILER_BYTES);
        let mut seed = [trailer, trim_padding(content)].concat();
        if index >= FILES.len() {
            seed[8..12].copy_from_slice(&2_u32.to_le_bytes());
        }
        prepend_selector(index, &seed)
    };
    FILES.iter().chain(&*FILES).enumerate().map(create_seed).collect()
}

/// Replaces the generation and the end in `name`. An empty `version` gives the base name.
fn replace_version(name: &str, version: &str) -> String {
    let (stem, extension) = name.rsplit_once('.').unwrap();
    let start = stem.find('.').map_or("shard-00000-".len(), |index| index + 1);
    format!("{}{version}{extension}", &stem[..start])
}

/// Corrects the checksums of the directory and the trailer, so that the input reaches their decoders.
fn assemble_file(base_name: &str, input: &[u8]) -> Option<Vec<u8>> {
    let (&(mut trailer), content) = input.split_first_chunk::<TRAILER_BYTES>()?;
    let mut bytes = content.to_vec();
    bytes.resize((bytes.len() + TRAILER_BYTES).next_multiple_of(PAGE_BYTES) - TRAILER_BYTES, 0);
    let mut fields = &trailer[12..];
    let (offset, length) = (fields.get_u64_le() as usize, fields.get_u32_le() as usize);
    if let Some(directory) = bytes.get(offset..offset.saturating_add(length)) {
        let checksum = xxh3_64_with_seed(directory, xxh3_64(base_name.as_bytes()));
        trailer[24..].copy_from_slice(&checksum.to_le_bytes());
    }
    bytes.extend(xxh3_64(&trailer[8..]).to_le_bytes());
    bytes.extend(&trailer[8..]);
    Some(bytes)
}

fn run_input(input: &[u8]) -> Option<()> {
    let (selector, input) = split_selector(input, 2 * FILES.len())?;
    let replaced_name = &FILES[selector % FILES.len()].0;
    let mut new_name = replace_version(replaced_name, "");
    let replacement = assemble_file(&new_name, input)?;
    if selector < FILES.len() {
        let checksum = u64::from_le_bytes(*replacement.last_chunk()?);
        new_name =
            replace_version(replaced_name, &format!("0-{}-{checksum:016x}.", replacement.len()));
    }
    let disk = MemoryDisk::new(0);
    write_file(&disk, &new_name, &replacement);
    for (name, bytes) in FILES.iter().filter(|(name, _)| name != replaced_name) {
        write_file(&disk, name, bytes);
    }
    read_history(&disk).ok()
}
