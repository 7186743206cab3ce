# C6: a restarted prover loaded the version in use last

**How it showed.** A model had seven retired versions. After both provers were restarted, the active one was the seventh to be loaded, and the open requests failed.

**Cause.** The prover started a goroutine for each listed version, from the end of the list, and they raced for two turns.

**Fix.** Each free turn goes to the first version of the latest list that is not loaded. The scheduler lists those in use first.

**Test.** `TestVersionsAreLoadedInTheOrderOfTheList`, in `internal/role/prover`.

**Cost.** None.
