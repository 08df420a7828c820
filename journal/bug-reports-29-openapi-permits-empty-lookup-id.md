# reports-29: The OpenAPI document permits an empty ID in a payment lookup

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** Schemathesis sent `{"ids": [""]}`, which matches the document, and got 400.

**Cause**, as read. The items of `PaymentLookupRequest::ids` have no bounds.

**Proposed fix**, not tried. Give them `minLength` and `maxLength`.

**Test.** The expected failure `test_openapi_document_excludes_a_rejected_lookup_id`.
