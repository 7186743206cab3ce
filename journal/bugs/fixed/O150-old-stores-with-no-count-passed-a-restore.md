# O150. Old stores with no count passed a restore's check

An independent tester found this way around the fix for [O120](O120-a-copy-with-no-count-never-grows-old.md).

**How it showed.** A folder was copied before `up` had ever run it. A restore of one of its stores gave that the count, and the two old ones outvoted the backup. An ID got two results.

**Cause.** A store with data and no count was not taken for old, since one that had just been restored looked the same.

**Fix.** Every store with data and too low a count is old. One that is restored beside an old one keeps the user's count in a file of another name. That lets the last of several restores make the folder current, as long as the cluster has not run meanwhile.

**Test.** `TestARestoreOfOneStoreDoesNotClearOldOnesThatHaveNoCount`, in `internal/node/deploy`.

**Cost.** In a folder that is not current, a store that has been started on an empty disk must be restored too.
