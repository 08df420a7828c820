//! Columns and batches. A batch that decodes must survive a round trip.

#![no_main]

use mergeledger_fuzz::{define_target, samples::*};
use mergeledger_protocol::{batch::*, body::*, column::Column};
use mergeledger_types::OperationTable;

define_target!(create_seeds, run_input);

fn create_seeds() -> Vec<Vec<u8>> {
    let operations = create_operations(0);
    let groups = operations.chunks(1).chain([&operations[..]]);
    groups.map(|group| encode_operations(&group.iter().cloned().collect())).collect()
}

fn run_input(mut input: &[u8]) -> Option<()> {
    let (&value_count, mut column_bytes) = input.split_first()?;
    if let Ok(column) = Column::decode(&mut column_bytes, value_count.into()) {
        for index in 0..value_count {
            std::hint::black_box(column.get_value(index.into()));
        }
    }

    let (mut decoded_remainder, mut skipped_remainder) = (input, input);
    let skip_result = skip_body(&mut skipped_remainder);
    if decode_body(&mut decoded_remainder).is_ok() {
        assert_eq!((skip_result, skipped_remainder), (Ok(()), decoded_remainder));
    }

    let (mut operations, mut copy) = (OperationTable::default(), OperationTable::default());
    decode_batch(&mut input, &mut operations).ok()?;
    decode_batches(&encode_operations(&operations), &mut copy).unwrap();
    assert_eq!(operations, copy);
    Some(())
}
