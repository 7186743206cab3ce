# `infer` ignored its pins, and every call ignored a misspelt salt

**How it showed.** An `infer` whose `commitments` left out the active version got 200, and its ID was spent (V5). `commitment`, `parameters.sallt` and Triton's `timeout` were ignored (V6).

**Cause.** `infer` copied only the fields that it knew into a request file, and each row's request left the list out too. Unknown fields were passed over.

**Fix.** One list of fields, outside which a request is refused. [The design](../../tables.md#unknown-fields-of-a-request) says what is on it.

**Test.** `TestInferGetsOnlyAVersionThatItLists` and `TestNothingThatARequestAsksForIsIgnored` in `internal/role/gateway`, and the unmodified tritonclient of `test/network`.

**Cost.** A client that adds fields of its own must drop them.
