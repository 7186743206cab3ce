# On external storage, the records of batches that were given up gathered until the next term

**How it showed.** An independent review found it by reading.

**Cause.** The scheduler left such a record for the stores to drop. The built-in stores do, but the interface does not promise it.

**Fix.** The scheduler drops the record itself.

**Test.** `TestABatchThatIsGivenUpLeavesNoRecord`, in `internal/role/scheduler`.

**Cost.** One more write for each batch that is given up.
