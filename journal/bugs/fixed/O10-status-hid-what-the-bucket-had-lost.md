# O10. `status` said redundant while the bucket had lost a result and the active model

An independent tester found this bug.

**How it showed.** The active version's card and one segment were deleted from the bucket. Submissions and reads of that result got 503, and `status` said redundant, with no detail.

**Cause.** The check of health read one object of its own, and learned nothing from the reads that failed.

**Fix.** It lists the active versions' files, and names a model that lacks one, as on the built-in stores. A gateway, `fsck` or `audit` that finds a segment lost, or a file damaged, names that object in the database. Every gateway's `status` then shows it, and does not say `redundant`, until the object can be read again. A lost segment that nobody reads is found only by `fsck`, since gateways don't read a bucket through. See also [O61](O61-status-forgot-losses-that-were-not-mended.md).

**Test.** `losses_test.go`, in `internal/storage/store/external`.

**Cost.** While the status is being read, a listing and a small read for each active version, every 3 s at most. The state has a new field.
