# Record of the tester `copies`, a model

The release binary had 84ab88be, 4899405e and edd8575b. Everything ran as separate processes on four cores. Each case ran once, unless a count is given.

## Finds

| ID | Effect | Runs |
| --- | --- | --- |
| copies-1 | Four cancelled refusals hide an old refund that 0.5.0 has imported, so it pays again. A regression of 4899405e. | 2 of 2. The control and b48112e0 pass. |
| copies-2 | A rejected or dry run after one `--skip-invalid` replaces the copy of the results, so a rounded ID pays again. | 3 of 3. The control passes. |
| copies-3 | In a directory with the sticky bit, a second user's run empties the copy, so a rounded ID pays again. | 3 of 3. Both controls pass. |
| copies-4 | A repeated `backup seal` says that an archive has all outcomes, although an object was lost after the seal. | 4 of 4, and with 069100bb. The control passes. |

## Without a new find

| Area | What ran | Result |
| --- | --- | --- |
| The copy | 12 kills at the copy of 40,001 rows, two of them within it, each followed by a rejected run; 5 times four overlapping runs; repeated rejections; CSV and JSON Lines `--results`; dry runs; standard input from a file; a shared directory without the sticky bit | The rounded ID always stops. A pipe is rejected. |
| The copy | A full disk | The run fails, and keeps the results. The partial copy stays, and fills the disk. |
| The copy | A read-only directory; a killed rerun of the valid file | Both lose the paid spelling without a warning, as the journal states. |
| Old settlements | 0.4.0, upgraded to 0.5.0 and 0.6.0, then restored; 0.3.0, upgraded to 0.4.0, restored by 0.5.0, then upgraded. 3,469 keys, 1,449 of them refused, with frozen payees, captures of captures, and up to 1,100 requests per payment. | All 824 lists, every repeat and all balances were unchanged. |
| Imports into 0.5.0 | 40 lost refunds of one payment, a lost capture, and a lost refund of an old capture | They count and replay. |
| Imports into 0.5.0 | Lost settlements whose parent was lost and imported too | 0.5.0 and 0.6.0 both omit them from the remainder, and in 0.6.0 their keys paid again (3 of 3). No manual advises such an import. |
| reread-1 | The tester's script | Passes |
| Ends of backups | 16 runs of `backup create` and `backup seal` beside a lost object, a declared loss, corrupt or deleted checkpoints, an object with 403, and continuously deleted checkpoints or restore points | Each ended within 15 s, and succeeded once the fault was gone. |

## Changed tests, read and not run

| Test | Verdict |
| --- | --- |
| sweep-15 | The old check was wrong: it encoded the newest state, verified or not, of a node that was told to miscompute. The new one is slightly **weaker**: it skips all shards of that process until it restarts, also after their repair. Other processes are checked as before. |
| `read_files` | The old helper was wrong beside running nodes, which delete tails. As strict: only `NotFound` at the read is ignored, and a deleted file still makes two listings differ. |

**Not tried:** a recorded load run with node faults; imports into 0.5.0 by credentials with ranges; file systems without `chmod`; power loss after the copy, whose directory is not synced; a check that reads the results while another run replaces them; a leader change while the pass is paused.

## Record of the tester `last`, a model

The release binary had fc8a9ffe. Everything ran as separate processes on four cores. Each case ran once, unless a count is given.

### Finds

fc8a9ffe caused all four: their controls pass, and so does the binary before it.

| ID | Effect | Runs |
| --- | --- | --- |
| last-1 | A copy of the results that the user cannot write is skipped silently, so a rounded ID pays again. | 3 of 3 |
| last-2 | 32 older IDs in the copy displace the last paid one, so a rounded ID pays again. | 4 of 4 |
| last-3 | An invalid ID of over 64 KiB as JSON ends the read of the copy, so a rounded ID pays again. | 8 of 8 |
| last-4 | A token without ranges that can only cancel or create accounts blocks the refunds of an old payment. 069100bb does too. | 3 of 3 |

### Without a new find

| Area | What ran | Result |
| --- | --- | --- |
| Earlier finds | The scripts of copies-1, copies-2 (also with a dry run), copies-3, respell-1 and respell-2 | They pass. |
| copies-4 | Its script | The message is corrected. The script still exits with 1, because it only reads exit codes. |
| The copy | 16 odd invalid IDs, with CSV and JSON Lines as input and as results, before two skipping runs and a rejected one; 9 spellings with both kinds of results | The altered ID stops, except for last-3. |
| The copy | 12 kills during the append of 40,004 rows, three of them within a row, each followed by three overlapping runs | The rounded ID always stops, and every line of the copy is valid. |
| The copy | 24 monthly files with `--skip-invalid` and equal amounts | No false stop. |
| Old settlements | 200 payments of 0.4.0 with random cancels, gaps, refunds, refusals and forgeries in 0.5.0, with and without ranges | All 118 without a forgery kept their remainders and listed transfers; 36 of them differed before fc8a9ffe. So did 74 of 82 with forgeries. |
| Old settlements | The other 8 | They differ from 0.5.0, and 32 did before fc8a9ffe. In the two that were read, another tenant's holds and transfers occupy the indices before an imported refund, which then does not count. The generator placed them directly; no restore ran. |
| `backup seal` | A repeat; six overlapping runs; a repeat after a kill, also with an object deleted then | Each message agreed with `backup verify`. |
| Recorded load with faults | The variants `upgrade-stop` and `restores` of the tester `final`'s harness and checker: 655,400 submissions in 22 episodes | No violation. |

**Not tried:** power loss or a full disk during the append; a copy that grows to gigabytes (22 MB took the check from 0.2 to 0.7 s); old settlements of 0.3.0; a checker of my own for the load runs.
