# SA9: a restore parsed every segment that it copied

A run of `make test` found it.

**How it showed.** On 32 cores a restore's heap was 23 to 32 MiB, where 0.2.0's was 5 to 7. No release had this.

**Cause.** The copy compared each segment with the folder's earlier one, even if there was none, and parsed eight at once to do so.

**Fix.** It compares only if there is one.

**Test.** `TestARestoreNeedsNoMemoryForEachResult`.

**Cost.** None.
