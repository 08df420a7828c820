//! Tests of the history store through its public interface.

mod archive;
mod archive_repair;
mod catalog_import;
mod chain;
mod collisions;
mod costs;
mod faults;
mod foreign_files;
mod forgery;
mod migration;
mod model;
mod repair;
mod replica;
mod retained;
mod scrub;
mod segments;
mod settlements;
mod snapshot;
