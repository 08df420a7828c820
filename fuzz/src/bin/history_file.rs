//! Segments, index runs and checkpoint files: the input replaces one file of a valid history.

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
    // With a manifest, no changed list of parts would reach its decoder.
    disk.remove_file("shard-00000-manifest").unwrap();
    let names = disk.list_files("").unwrap();
    names.iter().map(|name| (name.clone(), read_file(&disk, name))).collect()
});

/// A seed is a selector, the trailer, and then the rest of the file without its padding.
fn create_seeds() -> Vec<Vec<u8>> {
    let create_seed = |(index, (_, bytes)): (_, &(_, Vec<u8>))| {
        let (content, trailer) = bytes.split_at(bytes.len() - TRAILER_BYTES);
        prepend_selector(index, &[trailer, trim_padding(content)].concat())
    };
    FILES.iter().enumerate().map(create_seed).collect()
}

/// Corrects the checksums of the directory and the trailer, so that the input reaches their decoders.
fn assemble_file(name: &str, input: &[u8]) -> Option<Vec<u8>> {
    let (&(mut trailer), content) = input.split_first_chunk::<TRAILER_BYTES>()?;
    let mut bytes = content.to_vec();
    bytes.resize((bytes.len() + TRAILER_BYTES).next_multiple_of(PAGE_BYTES) - TRAILER_BYTES, 0);
    let mut fields = &trailer[12..];
    let (offset, length) = (fields.get_u64_le() as usize, fields.get_u32_le() as usize);
    if let Some(directory) = bytes.get(offset..offset.saturating_add(length)) {
        let checksum = xxh3_64_with_seed(directory, xxh3_64(name.as_bytes()));
        trailer[24..].copy_from_slice(&checksum.to_le_bytes());
    }
    bytes.extend(xxh3_64(&trailer[8..]).to_le_bytes());
    bytes.extend(&trailer[8..]);
    Some(bytes)
}

fn run_input(input: &[u8]) -> Option<()> {
    let (replaced_index, input) = split_selector(input, FILES.len())?;
    let replacement = assemble_file(&FILES[replaced_index].0, input)?;
    let disk = MemoryDisk::new(0);
    for (index, (name, bytes)) in FILES.iter().enumerate() {
        write_file(&disk, name, if index == replaced_index { &replacement } else { bytes });
    }
    read_history(&disk).ok()
}
