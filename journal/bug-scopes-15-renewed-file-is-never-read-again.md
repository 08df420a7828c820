# scopes-15: A renewed file that was unreadable once is never read again

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** Root copies a renewed profile over a gateway's, and then runs `chown`. One connection arrives in between. The gateway keeps its old certificate until that expires, while `mergeledger_certificate_validity_seconds` shows the new one's.

**Cause.** `Reloading::get_current` records the file's inode and modification time even if the load fails, and `chown` changes neither. The metric reads the file separately.

**Fix.** A file's version has its inode's change time, which `chown` and `chmod` set. A failed load is repeated at most once per second, and logged once per version.
The endpoints and the metric of a process share the file's last valid credentials, and a load also checks the private key. So the metric shows what the next connection uses.

**Rejected.** A metric that falls back to the initial certificate while the file is invalid. `status_and_metric_warn_until_a_running_node_has_its_renewal` showed its false alert.

**Cost.** One read and one verification per second at most, while the file is invalid.

**Tests.** `test_gateway_loads_a_renewed_profile_once_it_is_readable`, `failed_load_of_an_unchanged_file_is_retried` and `values_of_one_file_agree_on_its_last_valid_credentials`.
