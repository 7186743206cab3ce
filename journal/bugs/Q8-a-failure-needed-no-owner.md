# Q8. A client believed a failure that the log had under no tenant

**How it showed.** By reading. A new cluster's operator could log a failure in a tree like release 0.1.0's, whose leaves name no owners, and hide it from audits by erasing a tenant of its own. It could then give that ID a result.
An audit refuses such a tree after any later one, so this worked only before the log's first result of 0.2.0.

**Cause.** A receipt shows its format, so results were held to their owners. A failure's leaf has only the model's commitment.

**Fix.** The client gives `FailureOf` the card, which must then be of format 1. A job's line always needs its owner.

**Left.** `Failure` and `VerifyFailure` have no card, and still take a lone request's. Nothing in the file tells such a failure from a true one of 0.1.0, since the operator chooses its date and the commitment hides its format. To refuse it would refuse the files that tenants of 0.1.0 have kept. `TestNoFunctionTakesANewFailureWithNoOwner` is expected to fail.

**Tests.** `TestOnlyAFailureOfRelease010MayHaveNoOwner`, and `TestAFailureMustBeInTheLog`.
