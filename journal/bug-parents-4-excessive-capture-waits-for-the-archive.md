# parents-4: In an archive outage, an excessive capture of an open hold waits for the whole timeout

Status: fixed

**Found by** the tester `parents` of 0.6.0, which is a model.

**How it showed.** The hold's record was only in the unmounted archive. `POST /v1/payments/{id}/captures` answered `exceeds_payment` after 30 s, and a batch after 0.05 s.

**Cause.** `describe_excess` read the parent from history with the client's whole timeout, only to name the remainder in the message.

**Fix.** That read has a timeout of 3 s, after which the refusal keeps its general message.

**Cost.** In an outage, the refusal still takes 3 s. With a shorter timeout, a loaded node would omit the remainder more often.

**Test.** `test_new_key_of_an_open_hold_commits_during_an_archive_outage`.
