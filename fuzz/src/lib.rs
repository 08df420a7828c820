//! Fixtures that the fuzz targets in `src/bin` share.

mod allocator;
pub mod cluster;
pub mod files;
pub mod samples;

use std::{fs, path::Path};

/// Defines a target that writes the result of `$create_seeds` to its corpus at start-up, and passes
/// each input to `$run_input`.
#[macro_export]
macro_rules! define_target {
    ($create_seeds:ident, $run_input:ident) => {
        libfuzzer_sys::fuzz_target!(
            init: $crate::write_seeds(env!("CARGO_BIN_NAME"), $create_seeds()),
            |input: &[u8]| {
                let _ = $run_input(input);
            }
        );
    };
}

pub fn write_seeds(target_name: &str, seeds: Vec<Vec<u8>>) {
    assert!(!seeds.is_empty(), "target {target_name} has no seeds");
    let corpus_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target_name);
    fs::create_dir_all(&corpus_directory).unwrap();
    for (index, seed) in seeds.iter().enumerate() {
        fs::write(corpus_directory.join(format!("seed-{index}")), seed).unwrap();
    }
}

/// Returns `bytes` after one `selector` byte, by which a target chooses a decoder or a role.
pub fn prepend_selector(selector: usize, bytes: &[u8]) -> Vec<u8> {
    [&[selector as u8], bytes].concat()
}

/// Reverses [`prepend_selector`], and reduces the selector modulo `choice_count`.
pub fn split_selector(input: &[u8], choice_count: usize) -> Option<(usize, &[u8])> {
    let (&selector, bytes) = input.split_first()?;
    Some((usize::from(selector) % choice_count, bytes))
}
