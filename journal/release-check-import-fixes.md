# Record of the tester `respell`, a model

The binary was b48112e0, and the libraries had the fixes of b3642033. Everything ran as separate processes on four cores. Spreadsheet output was written by scripts.

| Area | What ran | Result |
| --- | --- | --- |
| Old refunds | A ranged tenant stored 3,000 and 30,000 transfers, a hold and a cancel in 0.5.0, under settlement IDs of another's payment of 0.4.0 | **respell-1** and **respell-2**. Both controls, and 069100bb, pass. |
| Old refunds | A ranged credential's import of a lost refund into 0.5.0; a second payee's forgery, before and after a real refund with that key; 200 listings of a blocked payment beside another refund | The import counts and replays. The forgery costs only the guessed key (`id_conflict`), as the journal states. The other refund took 1.4 s. |
| Import | About 45 sequences of files: notations, rounding, payrolls, merged legs, dry runs, JSON Lines results, settlements | **respell-3** and **respell-4**. Changes that the manual excludes pay again: `1.234.568` as `1234568`, `-0` as `0`, a float's 16 to 19 digits, 6 digits padded with zeros, and a number that is reformatted and then padded. |
| Import | 300,000 new rows beside 300,000 earlier results, dry run, one run each, on shared cores | Before and after the fix: text 1.2 and 1.3 s, random 19 digits 4.0 and 5.9 s, consecutive 19 digits 4.2 and 5.0 s, `+49...` 0.9 and 2.1 s. At most 526 MiB. |
| Settlement log | 12 combinations of parent, profile and kept files; two namespaces with one log | All 12 stop. The stop's advice pays again: **respell-5**. A shared log stops the second namespace falsely. |
| final-1 | 3 probing namespaces, 31 parents of every kind, 4 requests each | Every parent that a lookup hides gets the codes of a missing one. |
| Commands | Issue under a used name, renewal without a profile, renewal with another cluster's authority, `payment get` | Nothing. |
| Libraries | All four: a majority paused for 4.5 s, and a gateway cut off from three nodes for 9 s, beside a silent, closing or healthy second URL. Python: long keys, an empty batch. | No wrong outcome, and each payment applied once. A silent second URL adds one attempt's timeout: 14.2 s instead of 9.2 s, so a timeout of 12 s gives `unknown`. |
| Earlier scripts | scopes-10, scopes-11, connect-1, -3, -5, -6, -7, final-1 | All pass. |

Recorded runs under faults, with the harness and checkers of the tester `final`:

```
ok   normal                 seconds=115 exit_code=0 submissions=101520 episodes=4 
ok   upgrade-kill           seconds=126 exit_code=0 submissions=197243 episodes=11 
ok   snapshots              seconds=110 exit_code=0 submissions=85213 episodes=6 
ok   upgrade-stop           seconds=127 exit_code=0 submissions=313970 episodes=12 
```

**Not tried:** a real spreadsheet; files of millions of rows; a respelled row while the first spelling is undecided; a restore between the forgery and the upgrade; the changed restore messages; Go's pool over HTTP/2; whether a blocked payment delays the refunds that share its batch.
