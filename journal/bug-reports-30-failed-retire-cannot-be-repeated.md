# reports-30: A failed `authority retire` counts as done

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** One file's write failed. The repeat said that the next step was `authority add`, and the nodes still accepted the retired authority's certificates.

**Cause.** Each step saved `authority.toml` before it renewed the files.

**Fix.** That file is written last. Files from before and after a step work together, so a repeat starts over. A repeated `add` creates another successor, and the first one has signed nothing.
`status` also names each node whose certificate is older than that of its file in the deployment, which shows an omitted copy.

**Tests.** `each_failed_step_of_a_rotation_can_be_repeated` and `status_names_a_node_that_lacks_its_renewed_file`.
