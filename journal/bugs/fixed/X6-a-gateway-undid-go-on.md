# A running gateway undid every `go-on`, if the bucket had gone back too

**How it showed.** The database and the bucket both went back by one segment. After each `go-on` the cluster waited again, for a segment that the bucket did not have.

**Cause.** A gateway held the new incarnation to the head that it remembered, and recorded that in the database before it saw that the incarnation was new.

**Fix.** What a process has read from the bucket counts only for the incarnation in which it was read. In a new one it looks again. That also covers a gateway that had not yet committed anything.

**Test.** `TestARunningGatewayDoesNotUndoAGoOn`, in `internal/storage/store/external`.

**Cost.** None.
