//! Merges the partitions' pages in the feed's order.

use std::cmp::Ordering;

use mergeledger_protocol::client::LostBlocks;
use mergeledger_protocol::index::{
    Order, PageCursor, PageEnd, PageRequest, PartitionPage, RowPosition,
};
use mergeledger_types::Partition;

/// `pages` are those of all partitions in their order, for `request`. Returns the rows and the next
/// cursor. A page ends before lost blocks, and the page that would start there fails.
pub(super) fn merge_pages<T>(
    pages: Vec<(Partition, PartitionPage<T>)>,
    request: PageRequest,
    get_position: impl Fn(&T) -> RowPosition,
) -> Result<(Vec<T>, Option<PageCursor>), LostBlocks> {
    let compare = |left: &PageCursor, right: &PageCursor| match request.order {
        Order::OldestFirst => left.cmp(right),
        Order::NewestFirst => right.cmp(left),
    };
    let (first_partition, last_partition) = (pages[0].0, pages[pages.len() - 1].0);
    let find_bound = |&(partition, ref page): &(Partition, PartitionPage<T>)| {
        let (block, partition, index, lost) = match (page.end, request.order) {
            (PageEnd::Complete, _) => return None,
            (PageEnd::NextRow(position), _) => (position.block, partition, position.index, None),
            (PageEnd::Gap(lost), Order::OldestFirst) => {
                (lost.first_block, first_partition, 0, Some(lost))
            }
            (PageEnd::Gap(lost), Order::NewestFirst) => {
                (lost.last_block, last_partition, u32::MAX, Some(lost))
            }
        };
        Some((PageCursor { block, partition, index }, lost))
    };
    // From the bound on, some partition's rows are unknown.
    let bound =
        pages.iter().filter_map(find_bound).min_by(|left, right| compare(&left.0, &right.0));
    let mut rows = Vec::new();
    for (partition, page) in pages {
        rows.extend(page.rows.into_iter().map(|row| {
            let RowPosition { block, index } = get_position(&row);
            (PageCursor { block, partition, index }, row)
        }));
    }
    rows.retain(|row| bound.is_none_or(|bound| compare(&row.0, &bound.0) == Ordering::Less));
    if let (Some((_, Some(lost))), []) = (bound, &rows[..]) {
        return Err(lost);
    }
    rows.sort_by(|left, right| compare(&left.0, &right.0));
    let limit = request.get_row_limit() as usize;
    let next_cursor = rows.get(limit).map(|row| row.0).or(bound.map(|bound| bound.0));
    Ok((rows.into_iter().take(limit).map(|row| row.1).collect(), next_cursor))
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{BlockNumber, ShardCount};

    use super::*;

    const LOST: LostBlocks = LostBlocks { first_block: BlockNumber(4), last_block: BlockNumber(5) };

    /// The rows, and the next cursor's block and partition.
    type MergedPage = (Vec<u64>, Option<(u64, u16)>);

    /// Each row is its block.
    fn merge_blocks(order: Order, pages: [(&[u64], PageEnd); 2]) -> Result<MergedPage, LostBlocks> {
        let create_page = |(index, (blocks, end)): (u16, (&[u64], PageEnd))| {
            (
                Partition::new(index, 2, ShardCount(2)).unwrap(),
                PartitionPage { rows: blocks.to_vec(), end },
            )
        };
        let pages = (0..).zip(pages).map(create_page).collect();
        let request = PageRequest { order, cursor: None, limit: 3 };
        let (rows, cursor) = merge_pages(pages, request, |&block| create_position(block))?;
        Ok((rows, cursor.map(|cursor| (cursor.block.0, cursor.partition.get_index()))))
    }

    fn create_position(block: u64) -> RowPosition {
        RowPosition { block: BlockNumber(block), index: 0 }
    }

    #[test]
    fn page_ends_at_the_limit_or_at_the_first_unknown_row() {
        use {Order::*, PageEnd::*};
        for (order, pages, expected) in [
            (
                NewestFirst,
                [(&[9, 7][..], Complete), (&[8, 7], Complete)],
                Ok((vec![9, 8, 7], Some((7, 0)))),
            ),
            (OldestFirst, [(&[7, 9], Complete), (&[8], Complete)], Ok((vec![7, 8, 9], None))),
            (
                NewestFirst,
                [(&[9, 8, 7], NextRow(create_position(6))), (&[2], Complete)],
                Ok((vec![9, 8, 7], Some((6, 0)))),
            ),
            (NewestFirst, [(&[], Gap(LOST)), (&[6, 5], Complete)], Ok((vec![6], Some((5, 1))))),
            (NewestFirst, [(&[], Gap(LOST)), (&[5, 1], Complete)], Err(LOST)),
            (OldestFirst, [(&[3, 4], Complete), (&[], Gap(LOST))], Ok((vec![3], Some((4, 0))))),
            (OldestFirst, [(&[4], Complete), (&[], Gap(LOST))], Err(LOST)),
        ] {
            assert_eq!(merge_blocks(order, pages), expected, "{order:?} {pages:?}");
        }
    }
}
