# backup-18: `backup create` exceeds `--timeout` if the archive stalls its audit

Status: fixed

**Found by** a model's review, as a lead, which the developer `backup`, a model, reproduced. **Promise:** K1.

**How it showed.** With `--timeout 3s` and an archive that did not answer the audit, the command ran on through each request's timeout of 30 s.

**Cause.** The command counted all time of an audit as progress. The node also refreshed its backup status only between steps, which the same stall blocks.

**Fix.** The archive handle knows whether requests are pending and none has made progress for a second. A separate thread reports that, and the command counts such time towards its timeout.

**Tests.** `backup_times_out_while_the_archive_stalls_its_audit`, with a directory whose read blocks. It failed without the fix. S3 uses the same monitor, and was not run.

**Cost.** One thread per node with an archive. The node's other requests count as progress too, so a stall of only the audit's requests is noticed later under load.
