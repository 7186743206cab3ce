# RC5. Bulk jobs had no room for a lost zone

An independent check of clients' records filled a cluster with bulk jobs and killed its largest zone. Up to 9 of 15 were late.

**Cause.** That of [SC3](SC3-bulk-jobs-had-no-room-for-a-lost-prover.md).

**Fix.** The same.

**Test.** `TestAnAcceptedBulkJobOutlastsTheLargestProverOrZone/zone`.
