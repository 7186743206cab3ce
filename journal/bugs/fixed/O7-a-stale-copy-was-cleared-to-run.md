# O7. A stale copy of the folder was cleared to run

An independent tester found this bug while trying to break the fix for [X2](X2-up-on-a-copy.md).

**How it showed.** `up --host` of a host with no store, in a stale copy, made the copy forget its original. `up` then ran it, and one ID got two results. So it did for a copy of a folder that had been moved and not yet run.

**Cause.** The first check cleared `copy_of` though it had looked only at the nodes that it was to run. In the second case each folder knew only the path from which both had come.

**Fix.** `copy_of` stays until every store has been checked. And `up` lists each moved or copied folder whose stores it runs, in `sliceproof/folders` in the user's configuration folder. Those count as originals for any other copy.

An independent tester got past that with an old copy that was put back at the first path, and so did not look like a copy (O23). `up` now reads the list for every folder.

That caused S77. Where hosts share their disks and the user's home, a store could not start again if another host's copy of the folder had been made after its first start. The message advised deleting that copy, which held another store's data. The list now names the stores that have run from each folder, and a copy counts only for those.

**Test.** `TestAStaleCopyStaysRefused` and `TestACopyCountsOnlyForTheStoresThatHaveRunFromIt`, in `internal/node/deploy`.

**Cost.** One small file for each cluster that has been moved. Another user's copy, or one on another machine, is still not seen, just as an original there is not.
