# readers-3: With a namespace, an import rejects valid settlements, and cannot resume

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A refund or capture of the caller's own committed ID "has no outcome". With the parent's ledger-wide ID it committed, but the rerun predicted `exceeds_payment`.

**Cause**, as read. The check looked up each row's key and parent without mapping them into the namespace.

**Fix.** That of [readers-1](bug-readers-1-respelled-settlement-key.md): the import maps both before its check.

**Test.** `respelled_key_is_not_applied_again` imports and repeats settlements in a namespace.
