//! Scripted faults that other ledgers have shipped with. Each scenario runs under several seeds, and
//! ends with the same audit and history check as a random run.

mod idle_blocks;
mod ledger;

mod archive;
mod archive_loss;
mod authority;
mod backlog;
mod clients;
mod congestion;
mod contention;
mod divergence;
mod duplicates;
mod early_cuts;
mod exchange_bytes;
mod failures;
mod fastest_row;
mod fencing;
mod followers;
mod foreign_disks;
mod full_disks;
mod id_check;
mod idle_nodes;
mod known_bugs;
mod late_writers;
mod load;
mod local_deletion;
mod log_queue;

mod malformed;
mod overload;
mod read_errors;
mod reads;
mod regions;
mod relay;
mod retention;
mod rounds;
mod routes;
mod scrub;
mod scrub_rate;
mod summaries;
mod timeouts;
mod upgrade;
mod votes;
