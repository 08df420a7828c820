# scopes-15: A renewed file that was unreadable once is never read again

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** Root copies a renewed profile over a gateway's, and then runs `chown`. One connection arrives in between. The gateway keeps its old certificate until that expires, while `mergeledger_certificate_validity_seconds` shows the new one's.

**Cause**, as read. `Reloading::get_current` records the file's inode and modification time even if the load fails, and `chown` changes neither. The metric reads the file separately.

**Proposed fix**, not tried. Record the version only after a successful load, and report the certificate in use.

**Test.** The expected failure `test_gateway_loads_a_renewed_profile_once_it_is_readable`. It does not cover the metric.
