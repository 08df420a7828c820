//! The mergeledger client: routing, batching, retries and consistent reads.
