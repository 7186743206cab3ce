# P9. A switch left an `infer` of several rows recorded in part

**How it showed.** An independent check of the promises found it, by switching versions under load. A call that named the old version, or did not fit the new one, had its first rows accepted and the rest refused. The answer was a 409, though nobody had sent a rival.

**Cause.** The stores recorded one request at a time, so a switch, a fault or a busy store could fall between two rows.

**Fix.** `store.Requests` has `AcceptAll`, which records a set of requests in one step, or none of them. The built-in stores decide that when they apply the command, and PostgreSQL in the transaction that holds the state's row. If any key of the set is known, nothing is recorded. The gateway then compares that row with its own, and tries again with the others.

The fixes for G7 and P7 had looked every row up and reserved its room first. That narrowed the gap and could not close it.

A call of several rows reads its IDs again whenever the version changed during those reads, as it must to be divided only one way. Switches that come faster than three reads of the stores
can therefore hold it up. It then ends after 8 s in a 503, with nothing recorded. Only the operator can switch, so we left that.

**Test.** `TestASwitchBetweenTwoRowsLeavesAllOrNoneRecorded`, `TestASwitchJustBeforeTheRowsAreRecordedRefusesThemAll` and `TestARowThatIsTakenAfterItWasLookedUp` in `internal/role/gateway`. The conformance tests in `storetest/together.go` run on both kinds of storage, and race sets against each other and against a switch.

**Cost.** The stores' call and the log's command each have a new field, `With`, so the stores must be upgraded before the gateways. A call whose quantized rows exceed 8 MiB is a 413, and a gateway holds all of a call's codes at once.
