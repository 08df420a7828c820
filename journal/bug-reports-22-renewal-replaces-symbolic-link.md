# reports-22: A renewal replaces a symbolic link, and leaves its target unrenewed

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A profile in the deployment is a link to the file that a gateway reads. `certificate renew` and each step of a rotation succeed, but replace the link with a regular file. After `authority retire`, HTTPS callers reject the gateway's certificate.

**Cause**, as read. `replace_file` renames a new file over the link itself. A linked `authority.toml` would likewise put the authority's keys beside the link.

**Proposed fix**, not tried. Resolve the path first, in `replace_file` and in `Profile::save`.

**Test.** The expected failure `test_rotation_renews_the_target_of_a_symbolic_link`.
