//! Restore points, heads and tails: the input replaces one object of
//! a real node's archive, under a correct checksum. The archive is then verified, and a restore planned.

#![no_main]

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use mergeledger_archive::Archive;
use mergeledger_backup::*;
use mergeledger_fuzz::cluster::{BLOCK_INTERVAL, Cluster};
use mergeledger_fuzz::{define_target, prepend_selector, samples::*, split_selector};
use mergeledger_protocol::{client::Request, config::AdminCommand};
use mergeledger_storage::{append_object_trailer, decode_tail_section, verify_object_trailer};
use mergeledger_types::BlockNumber;
use rmpv::Value;

define_target!(create_seeds, run_input);

const OBJECT_KINDS: [&str; 3] = ["/backup/points/", "/heads/", "/tails/"];

struct Fixture {
    directory: PathBuf,
    target: RestoreTarget,
    /// The newest of each of [`OBJECT_KINDS`].
    objects: [Object; 3],
}

struct Object {
    name: String,
    /// What the object's own checksum covers.
    content: Vec<u8>,
    /// The sections of a tail, which its directory checksums.
    suffix: Vec<u8>,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap().keep();
    let archive = Archive::open(&directory.to_str().unwrap().parse().unwrap()).unwrap();
    write_backup(&archive);
    let target = RestoreTarget::new(archive.get_url().clone(), None, None);
    let verification = verify_backup(&target, |_, _| ()).unwrap();
    let point_block = list_backups(&archive).unwrap()[0].newest_point.get_block();
    assert!(verification.block > point_block, "no tail is restorable: {:?}", verification.errors);
    let entries = archive.list_objects("").unwrap();
    let read_newest_object = |kind| {
        let name = entries.iter().rfind(|it| it.name.contains(kind)).expect(kind).name.clone();
        let bytes = archive.read_object(&name).unwrap();
        let (covered, suffix) =
            bytes.split_at(split_tail_name(&name).map_or(bytes.len(), |it| it.1));
        let content = verify_object_trailer(&name, covered).unwrap().to_vec();
        Object { name, content, suffix: suffix.to_vec() }
    };
    Fixture { directory, target, objects: OBJECT_KINDS.map(read_newest_object) }
});

/// Returns the name without the size of the tail's directory, and that size.
fn split_tail_name(name: &str) -> Option<(&str, usize)> {
    let (prefix, byte_count) = name.rsplit_once('-').filter(|_| name.contains("/tails/"))?;
    Some((prefix, byte_count.parse().ok()?))
}

/// Writes restore points, and then a tail with operations.
fn write_backup(archive: &Archive) {
    let mut cluster = Cluster::start_nodes_with_archive(1, Some(Arc::new(archive.clone())));
    let mut uploader = Uploader::new(archive.clone());
    let command = AdminCommand::ArchiveThrough(BlockNumber(u64::MAX));
    cluster.execute_requests(vec![Request::Administer(command)]);
    for _ in 0..10 {
        cluster.run_for(BLOCK_INTERVAL).unwrap();
        uploader.run_step(&cluster.get_first_node().get_backup_source().unwrap());
    }
    write_tails(archive, &mut cluster);
    cluster.execute_requests(create_submissions(&create_operations(100)));
    cluster.run_for(BLOCK_INTERVAL * 2).unwrap();
    write_tails(archive, &mut cluster);
}

/// A section ends with its segment, so one tail may not cover all blocks.
fn write_tails(archive: &Archive, cluster: &mut Cluster) {
    let (mut writer, start_time) = (TailWriter::new(archive.clone()), Instant::now());
    let node = cluster.get_first_node();
    for now in (0..10).map(|seconds| start_time + Duration::from_secs(seconds)) {
        node.record_tail(&writer.write_due_tail(&node.get_backup_source().unwrap(), now).unwrap());
    }
}

/// Returns a copy of `value` for each extreme value of one integer, and for each emptied array.
/// Byte mutations rarely reach those, because MessagePack has no fixed widths.
fn list_boundary_variants(value: &Value) -> Vec<Value> {
    let mut variants = Vec::new();
    match value {
        Value::Integer(_) => variants.extend([0, u32::MAX.into(), u64::MAX].map(Value::from)),
        Value::Array(items) => {
            variants.push(Value::Array(Vec::new()));
            for (index, item) in items.iter().enumerate() {
                for variant in list_boundary_variants(item) {
                    let mut items = items.clone();
                    items[index] = variant;
                    variants.push(Value::Array(items));
                }
            }
        }
        Value::Map(fields) => {
            for (index, (_, field)) in fields.iter().enumerate() {
                for variant in list_boundary_variants(field) {
                    let mut fields = fields.clone();
                    fields[index].1 = variant;
                    variants.push(Value::Map(fields));
                }
            }
        }
        _ => {}
    }
    variants
}

fn create_seeds() -> Vec<Vec<u8>> {
    let objects = &FIXTURE.objects;
    let mut seeds = vec![prepend_selector(objects.len(), &objects[2].suffix)];
    for (index, object) in objects.iter().enumerate() {
        let value = rmpv::decode::read_value(&mut &object.content[..]).unwrap();
        for variant in list_boundary_variants(&value).into_iter().chain([value]) {
            let mut seed = prepend_selector(index, &[]);
            rmpv::encode::write_value(&mut seed, &variant).unwrap();
            seeds.push(seed);
        }
    }
    seeds
}

fn read_backup(target: &RestoreTarget) {
    let _ = verify_backup(target, |_, _| ());
    let _ = find_restore_point(target);
    if let Ok(source) = RestoreSource::open(target) {
        let _ = plan_restore(&source, true, SupplyPlan::default());
    }
}

fn run_input(input: &[u8]) -> Option<()> {
    let Fixture { directory, target, objects } = &*FIXTURE;
    let (index, content) = split_selector(input, objects.len() + 1)?;
    let Some(object) = objects.get(index) else {
        return decode_tail_section(content).ok().map(drop);
    };
    let name = match split_tail_name(&object.name) {
        Some((prefix, byte_count)) => {
            format!("{prefix}-{}", byte_count - object.content.len() + content.len())
        }
        None => object.name.clone(),
    };
    let (original_path, path) = (directory.join(&object.name), directory.join(&name));
    let original_bytes = fs::read(&original_path).unwrap();
    fs::remove_file(&original_path).unwrap();
    let bytes = append_object_trailer(&name, content.to_vec());
    fs::write(&path, [&bytes[..], &object.suffix].concat()).unwrap();

    read_backup(target);

    fs::remove_file(path).unwrap();
    fs::write(original_path, original_bytes).unwrap();
    Some(())
}
