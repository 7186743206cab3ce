# P7. Overloaded, an `infer` of several rows got 503 and was recorded in part

**How it showed.** A call of 1,000 rows of a dear model went to an idle cluster. It was answered 503, and 63 rows were recorded.

**Cause.** The rows were admitted one by one.

**Fix.** The permits and the tenant's rate are taken for all the new rows before any is recorded. If there is not room for all, none is recorded, and the 429 says how many would have fitted. More rows than the tenant's rate are a 413, since they could never fit.
A fault or a switch in the middle of a call could still leave it partly recorded, which was [P9](P9-a-switch-divided-a-calls-rows.md).

**Test.** `TestRowsAreAcceptedAllOrNone` and `TestMoreRowsThanATenantsRateAreRefusedForGood`.

**Cost.** A call with more rows than the provers can do within the deadline is busy every time, and must be divided. Sending it again used to add some more each time. The call by which gateways count a tenant's rate has a new field, `Count`.
