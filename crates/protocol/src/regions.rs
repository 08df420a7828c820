//! The region of each row. A row lies in one region, because its nodes exchange every round.

use serde::{Deserialize, Serialize};

/// With fewer regions, one of them has a majority of the rows in any placement.
pub const MIN_REDUNDANT_REGION_COUNT: usize = 3;
const MAX_NAME_BYTES: usize = 64;

/// Indexed by row. It is empty if the operator has named no region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowRegions(pub Vec<String>);

impl RowRegions {
    pub fn find_region(&self, row: u8) -> Option<&str> {
        self.0.get(usize::from(row)).map(String::as_str)
    }

    /// Returns each name once, sorted.
    pub fn list_regions(&self) -> Vec<&str> {
        let mut regions = Vec::from_iter(self.0.iter().map(String::as_str));
        regions.sort_unstable();
        regions.dedup();
        regions
    }

    pub fn list_rows(&self, region: &str) -> Vec<u8> {
        (0..).zip(&self.0).filter(|(_, name)| *name == region).map(|(row, _)| row).collect()
    }

    pub fn validate_names(&self) -> Result<(), String> {
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        let is_valid = |name: &str| {
            (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_name_byte)
        };
        self.0.iter().find(|name| !is_valid(name)).map_or(Ok(()), |name| {
            Err(format!(
                "region must have 1 to {MAX_NAME_BYTES} ASCII letters, digits, '-', '_' or '.', \
                 got {name:?}"
            ))
        })
    }

    pub fn validate_placement(&self, row_count: u8) -> Result<(), String> {
        if self.0.len() != usize::from(row_count) {
            return Err(format!(
                "expected a region for each of {row_count} rows, got {:?}",
                self.0
            ));
        }
        let regions = self.list_regions();
        let has_majority = |region: &&&str| self.list_rows(region).len() * 2 > self.0.len();
        match regions.iter().find(has_majority) {
            Some(region) if regions.len() >= MIN_REDUNDANT_REGION_COUNT => Err(format!(
                "region {region} would have a majority of the {row_count} rows, so its loss could \
                 lose confirmed payments; give no region more than {}",
                row_count / 2
            )),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_region_of_three_has_a_majority() {
        let validate_placement = |names: &str, row_count| {
            RowRegions(names.split(' ').map(String::from).collect()).validate_placement(row_count)
        };
        assert!(validate_placement("a b c", 3).is_ok());
        assert!(validate_placement("a b a c b", 5).is_ok());
        assert!(validate_placement("a a b", 3).is_ok());
        assert!(validate_placement("b a b c b", 5).unwrap_err().contains("region b would have"));
        assert!(validate_placement("a b c", 5).unwrap_err().contains("each of 5 rows"));
    }
}
