# O120: a copy with no count never grew old

An independent tester found this way around the fix for O101.

**How it showed.** A folder was copied just after a restore, or after a killed `up` in which an empty store had caught up. The cluster ran on, and its folder was moved away. The copy ran, an ID got two results, and the newer folder was then refused.

**Cause.** A store that had data and no count was taken to have just been restored, however long ago that was. A count that could not be read passed for the same, and a record of the user's that could not be looked up passed for none.

**Fix.** One rule replaces the exceptions: a folder runs only if one of its stores has the user's count, and a count that is missing or unreadable is zero. Stores that are all empty may start too, since they can answer nothing. What used to rely on having no count now gets one:

- `up` counts every store, empty or not, and counts one again if its disk is replaced while `up` runs. A folder that is not current is never counted, so starting it on empty disks does not make the real ones look old.
- `restore` writes the user's count without raising it, so a drill in a copy leaves the live folder current. It writes none while an old store is left beside the restored ones, because two old stores would outvote the backup.

**What is not seen.** The limits on the page of S80 stay. `up` now warns if it could not count a run.

**Test.** `TestACopyThatWasMadeJustAfterARestoreGrowsOld`, and those in `internal/node/deploy/runs_test.go`, of which the first tries restores, new disks and killed runs in pairs. `cluster.txtar` restores an old copy with the real commands. `TestOldDisksRunBesideANewOneAndSoDoRestoredOnes` had required that two old disks run beside one restored store, and now requires the opposite.

**Cost.** A restore that is killed, or that another user makes onto empty disks, may have to be repeated before `up` runs the folder. A user whose configuration folder can't be looked into must set `XDG_CONFIG_HOME`.
