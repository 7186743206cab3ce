# O173. A database that was restored without its open requests served

An independent tester found this way around the fix for [X81](X81-a-partly-restored-database-forgot-outcomes.md).

**How it showed.** `pg_restore` left out the rows of `open_requests`, and nobody ran `store go-on`. An accepted ID was 404, and another claim was accepted under it.

**Cause.** A gateway looked only at the table of outcomes.

**Fix.** It also refuses a database whose state counts open requests while their table is empty. The state now records whether `tokens`, `published`, `active` and `switches` have rows, and those are checked in the same way. The refusal is not recorded, so it ends when the rows come, or a go-on gives them up. As in X81, the check is made when a gateway or the database's server has started, and does not find single rows that someone has deleted.

**Test.** `TestADatabaseThatWasRestoredWithoutATableWaitsForAGoOn`, in `internal/storage/store/external`.

**Cost.** The state has one more field. In a database of an earlier release, each of those four tables is checked only after its next write, or a go-on.
