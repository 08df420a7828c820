# reports-29: The OpenAPI document permits an empty ID in a payment lookup

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** Schemathesis sent `{"ids": [""]}`, which matches the document, and got 400.

**Cause.** The items of `PaymentLookupRequest::ids` have no bounds.

**Fix.** The items have `minLength` and `maxLength`.

**Test.** `test_openapi_document_excludes_a_rejected_lookup_id`, which fails without the fix.
