# reports-7: A truncated S3 listing restores an old block

Status: fixed

**How it showed.** A mock server answered with `IsTruncated` and `NextMarker`, but no continuation token. `backup verify` passed, and the restore lacked half of the payments.

**Cause.** Neither `object_store` nor the archive read `IsTruncated`, so a page without a token was the last.

**Fix.** A page is an error if it lacks `IsTruncated`, is truncated with a missing or empty token, or repeats the token of its request.
Paging by marker was not added: no real server that needs it was found or run.

**Tests.** `incomplete_listing_is_an_error`, and `test_truncated_s3_listing_fails_verification_and_restore`, which fails on 0.4.0.

**Cost.** A server without `ListObjectsV2` stops working once a listing has a second page.
