# admission-2: Saturated links or disks still pause commits for seconds

Status: tried and failed

**Found by** the developer `admission`, a model. **Promise:** F17.

**How it shows.** Twice what the links or the disks can take is offered for 60 s: some runs have a commit gap of over 2 s. Every cluster was `healthy` within seconds of the load's end.

These are dev builds on a busy machine. The runs differ by small changes to the slow growth of the [window](bug-stress-4-disk-overload-raises-admission-limit.md), whose file has the attempts.
Only the third run of a row has the final code. Memory is summed over the nodes, less their cached history.

| Resource | Nodes | Longest gap of each run, s | Last run: committed of offered per second | Last run: memory at 40 and 60 s, MiB |
| --- | --- | --- | --- | --- |
| CPU | 3 | 0.7 | 737,484 of 1,275,114 | 1,382 and 1,808 |
| CPU | 12 | 1.0 | 1,126,485 of 2,987,118 | 2,758 and 3,421 |
| Links | 3 | 1.5, 7.3, 1.7 | 73,225 of 200,000 | 440 and 640 |
| Links | 12 | 1.6, 2.7, 1.8 | 41,881 of 200,000 | 995 and 1,068 |
| Disks | 3 | 2.2, 1.5, 1.4 | 113,268 of 200,000 | 642 and 710 |
| Disks | 12 | 1.6, 2.0, 1.4 | 102,227 of 200,000 | 1,154 and 1,214 |

Under a saturated CPU, memory had not levelled off after 60 s. No longer run was made.

**Suspected cause,** not traced. The window reacts only to cost that is over 1 s old. By then, one log write or block may hold seconds of work.

**Test.** [test_saturation.py](../tests/known_bugs/test_saturation.py), expected failures that depend on timing.
