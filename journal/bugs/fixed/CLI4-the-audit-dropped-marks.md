# CLI4. The audit said that marked scores were not marked

**Found by** an independent test of the clients.

**How it showed.** `audit --claims --rows` wrote `marked = false` for 71 scores that `submit` had marked.

**Cause.** The audit quantized each claim, and dropped its marks.

**Fix.** A tied claim's mark goes into its row and the report. With no claim, `marked` is null unless the receipt is marked.

**Test.** `TestOneTableIsOneClaimByEveryWayIn`.

**Cost.** A query with `NOT marked` must now say what it wants of a null.
