# X41. One restore could open the database in the midst of another

The author of the fix for [X40](X40-two-moves-at-once.md) found this bug by reading.

**How it showed.** In a test, a second restore began on the same database when the first had only its last step left. The first passed. Had the second got as far as deleting the open requests, which it does before it loads them, the database would have served without them.

**Cause.** A repair noticed another only by a change of the head or of the incarnation that was claimed.

**Fix.** A repair's first step records a random number, and each later step requires it. So the repair that began last is the only one that can end.

**Test.** `TestARestoreThatAnotherHasOvertakenOpensNothing`, in `internal/storage/store/external`.

**Cost.** The database's state has a new field.
