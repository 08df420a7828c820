# reports-11: The generated Java client cannot refund

Status: open

**Found by** a model that tested 0.4.0, and it remains in 0.5.0.

**How it shows.** The Java client of openapi-generator sends `"legs": []` with every refund that names no legs, and gets 400. `.legs(null)` avoids that.

**Cause**, as read. The generator initializes an optional array as empty, and the request counts an empty `legs` as present.

**Proposed fix**, not tried. Accept an empty `legs` beside `amount`, or change the document so that the generator omits it. Without `amount`, an accidentally empty list must not become a full refund.

**Test.** The expected failure `test_partial_refund_of_a_generated_java_client_commits`. CI has no JDK, so it sends that client's body for a partial refund. A fix of the document needs another test.
