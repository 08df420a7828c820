//! A map whose memory is bounded, because it moves its entries to a temporary file.

use std::sync::Mutex;

use foldhash::HashMap;
use rusqlite::types::{FromSql, ToSql};
use rusqlite::{Connection, OptionalExtension, Result};

/// The database is never read again after an error or a crash, so it needs no journal. Its cache has 32 MiB.
const SCHEMA: &str = "
    PRAGMA journal_mode = OFF;
    PRAGMA cache_size = -32768;
    CREATE TABLE entries (key INTEGER PRIMARY KEY, value)";

pub(super) struct SpillMap<Value> {
    max_entry_count: usize,
    /// Fewer than `max_entry_count`. They override those in `database`.
    recent_entries: HashMap<u64, Value>,
    /// `None` until the first spill.
    database: Option<Mutex<Connection>>,
}

impl<Value: Clone + FromSql + ToSql> SpillMap<Value> {
    pub fn new(max_entry_count: usize) -> Self {
        Self { max_entry_count, recent_entries: HashMap::default(), database: None }
    }

    pub fn find_value(&self, key: u64) -> Result<Option<Value>> {
        match (self.recent_entries.get(&key), &self.database) {
            (None, Some(database)) => (database.lock().expect("no holder panics"))
                .prepare_cached("SELECT value FROM entries WHERE key = ?")?
                .query_row([key.cast_signed()], |row| row.get(0))
                .optional(),
            (value, _) => Ok(value.cloned()),
        }
    }

    pub fn insert_value(&mut self, key: u64, value: Value) -> Result<()> {
        self.recent_entries.insert(key, value);
        if self.recent_entries.len() >= self.max_entry_count {
            self.spill_entries()?;
        }
        Ok(())
    }

    fn spill_entries(&mut self) -> Result<()> {
        let database = match &mut self.database {
            Some(database) => database,
            None => self.database.insert(Mutex::new(create_database()?)),
        };
        let database = database.get_mut().expect("no holder panics");
        // In key order, each page of the file is written once.
        let mut entries = Vec::from_iter(self.recent_entries.drain());
        entries.sort_unstable_by_key(|entry| entry.0);
        let mut statement = database.prepare_cached("REPLACE INTO entries VALUES (?, ?)")?;
        entries
            .into_iter()
            .try_for_each(|(key, value)| statement.execute((key.cast_signed(), value)).map(drop))
    }

    #[cfg(test)]
    pub fn count_resident_entries(&self) -> usize {
        self.recent_entries.len()
    }
}

/// With an empty path, SQLite creates a private file and unlinks it at once, so a kill leaves nothing.
fn create_database() -> Result<Connection> {
    let database = Connection::open("")?;
    database.execute_batch(SCHEMA)?;
    // One transaction for the map's lifetime saves a lock and a commit per statement.
    database.execute_batch("BEGIN")?;
    Ok(database)
}
