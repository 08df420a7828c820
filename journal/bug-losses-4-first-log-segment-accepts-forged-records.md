# losses-4: The first log segment has salt 0, so recovery accepts records that a caller has forged

Status: fixed

**Found by** the tester `losses`, a model acting as a tester. **Promises:** F2, U4.

**How it showed.** The references of a caller's transfers formed log groups, and a full disk tore that append. The node then exited at each start, with a forged version or an undecodable record.

**Cause.** A segment's salt was the digest of the preceding group, and 0 in a new log. Recovery searched every page of a torn group for another group.
A forged record that decodes would have replaced a real one. The sequencer's log has the same code, and gets the same fix.

**Fix.**

- Each segment has 48 random bits in its salt (`Disk::generate_salt`). The other 16 mark it as random.
- The scan skips the bytes that a valid header claims, even if its records are torn.
- In a segment of an older release, a group counts only if the preceding header leads to it. One after a lost header ends the scan of that segment, and is reported as corruption.

**Tests.** `each_log_has_a_random_salt_and_the_fixed_layout` and `group_inside_a_torn_append_of_a_log_without_salt_is_not_recovered` in `storage/tests/format.rs`.

The script showed the bug on be566a7, also with `--record`. Both pass when be566a7 tears the log and the fixed build starts on it. The script needs the name with salt 0, so it cannot run on the fixed build alone.
Its replacement, `reproduce-known-salt`, reads the salt from the file name, which no caller can. It shows the bug on be566a7, and passes on the fixed build, also with `--record`. Each is one run.

**Cost.** No format changes. Until the segments of the older release are recycled, a corrupt group header in one loses that segment's later records too, which siblings supply.

**Limit,** from reading the code. An older release retries an append on a full disk with more records. A power loss during that retry can keep the first attempt's header, and later pages of the second.
A forged group directly after the first attempt then has exactly the bytes of a real one, so no reader can reject it. Random salts exclude this for new segments.

**Without the fix.** The first test fails with salt 0. The second recovers the forged record without either rule of the scan.
