# known-21: A voter's crash and restart halts the ledger while another voter is down

Status: not reached

**Found in** [voter-recovery.md](voter-recovery.md). **Promise:** F1, F2.

**How it shows.** A voter crashes and restarts while another of the three is down: the ledger halts until that one returns or is declared lost.

**Suspected cause,** from reading the code. A restarted voter cannot tell an intact disk from an old copy, so a recovery (`crates/sequencer/src/recovery/`) waits for every voter, unless the stop was clean and attested. Separately, a voter whose old log names no current voter probes only one node per round.

**Test.** [`test_crashed_voter_rejoins_while_another_voter_is_down`](../tests/known_bugs/test_sequencer.py), an expected failure. The slow probing has no test.
