# reports-11: The generated Java client cannot refund

Status: fixed

**Found by** a model that tested 0.4.0, and it remains in 0.5.0.

**How it shows.** The Java client of openapi-generator sends `"legs": []` with every refund that names no legs, and gets 400. `.legs(null)` avoids that.

**Cause.** The generator initializes an optional array as empty, and the request counts an empty `legs` as present.

**Fix.** The document refers to the list from an `allOf`, which the generator leaves `null` and omits. An inline `allOf` broke the generated Python client, a plain `$ref` was still initialized, and a nullable type would have made the gateway take `null` for a full refund. The gateway still rejects an empty `legs`. The tester's script, which generates and runs the Java client, passes.

**Test.** `test_openapi_document_has_no_optional_array_that_rejects_an_empty_one`. CI has no JDK, so it checks the document.
