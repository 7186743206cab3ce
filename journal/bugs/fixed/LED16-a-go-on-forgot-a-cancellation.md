# LED16. A go-on forgot that a finished job was cancelled

**Found by** an independent test that followed the journal's leads.

**How it showed.** A job was cancelled after all its lines had started, and ended. The database went back to when the job was open. After the go-on its record had no `cancelled`.

**Cause.** The go-on inferred a cancellation only from a line that failed for it. It dropped the flag of the bucket's record, and that record was written only with the job's first lines.

**Fix.** The object beside each segment names the cancelled jobs that have lines in it, and the go-on merges the flags. A segment is committed only if that list is still right, and is otherwise written again. An open job's [copy](../../copies-of-open-work.md) has the flag too.

**Test.** `TestAFinishedJobStaysCancelled` failed before the fix, from an old database, from an empty one and by a restore.

**Cost.** One more write, beside the header's, for each segment with a cancelled job's lines.
