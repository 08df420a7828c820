# sweep-10: the simulator's audit names more IDs than a query may have

Status: fixed; a false alarm

**Found by** the simulator, run by a model: wallet seed 2001393, at `5fbb0534`.

**How it showed.** "the audit timed out", because each replica answered "a query can name at most 16384 IDs and settlements".

**Cause.** The audit looked up all IDs of a shard in one query, and the run had submitted more than that limit.

**Fix.** The audit splits its lookups. The product is unchanged.

**Elsewhere.** All other code that builds a query splits it: the client's reads and lookups, its reads of reserved IDs and of old settlements at 16,384 keys, and its settlement lists at 32 IDs and 1,024 settlements.
Commands, gateways and the indexer send queries only through those.

**Test.** `audit_looks_up_more_ids_of_one_shard_than_a_query_may_name`.
