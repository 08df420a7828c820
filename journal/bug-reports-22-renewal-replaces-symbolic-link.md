# reports-22: A renewal replaces a symbolic link, and leaves its target unrenewed

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** A profile in the deployment is a link to the file that a gateway reads. `certificate renew` and each step of a rotation succeed, but replace the link with a regular file. After `authority retire`, HTTPS callers reject the gateway's certificate.

**Cause.** `replace_file` renames a new file over the link itself. A linked `authority.toml` would likewise put the authority's keys beside the link.

**Fix.** `replace_file` resolves the path, and creates its temporary file beside the target. `Profile::save` had a copy of that code, and now calls it.
The first access goes through the link, so that the kernel's `fs.protected_symlinks` applies. A dangling link is still replaced.

**Cost.** The target's directory must be writable.

**Tests.** `test_rotation_renews_the_target_of_a_symbolic_link` and `replacement_follows_a_link_and_keeps_the_mode_unless_it_is_private`.
