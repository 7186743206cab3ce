# Q8. A client believed a failure that the log had under no tenant

**How it showed.** By reading. A new cluster's operator could log a failure in a tree like release 0.1.0's, whose leaves name no owners, and hide it from audits by erasing a tenant of its own. It could then give that ID a result.
An audit refuses such a tree after any later one, so this worked only before the log's first result of 0.2.0.

**Cause.** A receipt shows its format, so results were held to their owners. A failure's leaf has only the model's commitment.

**Fix.** The client gives `FailureOf` the card, which must then be of format 1. A job's line always needs its owner.

**The second fix.** `Failure` and `VerifyFailure` have no card, and at first still took a lone request's failure with no owner, for the sake of the files that tenants of 0.1.0 have kept. They now refuse it, and their error names `FailureOf`, which still takes those files.
`FailureOf` also took any card of format 1, even another model's. It now requires the failure's own.

**Cost.** A Go program that checks a failure of 0.1.0 must call `Open` and `FailureOf`.

**Tests.** `TestOnlyAFailureOfRelease010MayHaveNoOwner`, `TestNoFunctionTakesANewFailureWithNoOwner` and `TestAFailureMustBeInTheLog`. `test/golden` opens the files of 0.1.0.
