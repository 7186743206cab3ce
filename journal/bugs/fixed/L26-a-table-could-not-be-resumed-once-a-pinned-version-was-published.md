# L26: a table could not be resumed once a pinned version was published

An independent tester found this bug in the fix for L5.

**How it showed.** A table was begun with a version pinned that was not yet published. Once it was, with other inputs, the same command was refused, and with other pins the rows got new IDs.

**Cause.** The check of the inputs also applied to a job that had begun. And one card that did not come used up the time of all the others.

**Fix.** A folder that has receipts is not checked, and each card has its own ten seconds.

**Test.** `TestUsers/SubmitATable`.

**Cost.** A job that has begun can still meet L5, and its remaining rows must then go in a table of their own. A data frame is checked on every call.
