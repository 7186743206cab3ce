# AC21: submit went on after its request was undone

An independent test of access and audits found it.

**How it showed.** A restore undid an accepted request. The same command then exited 0 with another version's result.

**Cause.** A new acceptance was never compared with the kept one.

**Fix.** With the log's key, a run stops if a request or a job is accepted for another version, or anew in a later incarnation. One that the restore has kept has its old time, and passes.

**Test.** `TestARunStopsIfAnAcceptedRequestWasUndone`.

**Cost.** None.
