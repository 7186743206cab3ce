# T5. Finished results could not be read while the standby was down

[The lease](../../lease.md) has since replaced this fix, and lists what took the place of its tests.

An independent tester found this bug.

**How it showed.** The only synchronous standby was killed. The primary and the bucket ran on, and a finished result was 503 at any gateway that did not have it in memory.

**Cause.** Every read was a transaction that had to be replicated, since a primary alone may have been deposed.

**Fix.** Once a gateway knows that it can't commit, it also reads with no commit (`external/archived.go`). It uses only an outcome whose segment has the hash that the bucket has marked. Such a segment is final. Anything else, such as that an ID is pending or unknown, still needs a standby.

**Test.** `TestAMarkedOutcomeIsReadWithNoStandby`, and the end of `TestNoGatewayShowsAnOutcomeThatNoStandbyHas`, in `internal/storage/store/external`.

**Cost.** During such an outage each read of an ID makes a query, and reads a marker. With no primary at all, results still can't be read, since only the database knows an ID's segment ([S85](S85-results-cannot-be-read-with-no-primary.md)).
