# O134. An older gateway dropped the fields of the database's state that it did not know

An independent tester found this bug.

**How it showed.** A rolling upgrade on PostgreSQL stopped the cluster until a go-on, though the database had lost nothing.

**Cause.** Each transaction writes the whole state back. The older release left out the count of changes, and the newer then found the database behind the bucket's marker.

**Fix.** A trigger keeps the fields that a write leaves out. It is in the database, so it covers releases that are already out. `store migrate` adds it.

**Test.** `TestAnEarlierReleaseDropsNoFieldOfTheState`, in `internal/storage/store/external`.

**Cost.** The tables are at version 3, and each write of the state runs the trigger.
