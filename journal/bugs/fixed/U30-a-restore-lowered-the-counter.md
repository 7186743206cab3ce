# A restore onto empty disks lowered the counter, and the undone history then outranked the live one

**Who found it.** An independent tester.

**How it showed.** A cluster in incarnation 3 lost every disk, and a backup of incarnation 1 was restored on hosts that lacked the operator's folder. It began incarnation 2, and confirmed results. A restore of a backup of the old incarnation 3 then undid those with no `--accept-loss`. And one store that came back with its old disk stopped the others, after which `store go-on` kept that store's history and gave up the majority's.

**Cause.** Such hosts knew only the backup's counter, and the commands took the order of counters for the order of time.

**Fix.** The counter of a restore or a go-on now exceeds the time in seconds since 1970 too. So the old disk finds itself older, and rejoins. Two more rules hold even if the clock is wrong. `restore` compares what a store holds with the backup, though the store's counter is lower. And a go-on refuses to give up, for a higher counter, the outcomes of an incarnation that a majority are in. It says that there are two histories, and the operator moves the wrong one aside.

**Test.** `TestAnOldDiskDoesNotOutrankARestoreOntoEmptyOnes` and `TestNoCommandGivesUpAHistoryForItsLowerCounter` in `internal/storage/store/builtin/server`.

**Cost.** After a restore or a go-on the counter has ten digits. A restore over a store that was left out, and still has outcomes that were undone, needs `--accept-loss`.
