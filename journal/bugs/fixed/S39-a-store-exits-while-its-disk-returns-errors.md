# S39: a store exited while its disk returned errors

The author of the checker's drills `fail-reads` and `fail-syncs` found it.

**How it showed.** A store whose reads or fsyncs returned EIO exited, at every start until the errors stopped. Promise 41 of the saved list allows one exit for damage, and no more.

**Cause.** Pebble ends the process, or panics in a goroutine of its own, when it can't write its log or its manifest. Any error in opening the data folder also ended the store.

**Fix.** Pebble never sees such an error. Its file system lets go of the disk at the first one, and tells the store: no later change is made, so the files are as after a crash. The voter
checks for that after each fsync, before it acknowledges anything, and is turned off. The store probes the disk, and comes back by the usual way once it works. A store that starts on a failing disk waits, and answers
only the question about its health.

These relatives were mended with it:

- A blob, a segment or a folder whose folder's fsync had failed was later taken for durable, because it could be seen.
- A log could be pledged to a round from the kernel's cache, and be shorter when it was started.
- A failed read or `stat` was taken for an answer: about the mark of damage, the founding marker, the mark of a move to external storage, a half-installed state, and the running store's lock.
- The index was rebuilt for an error of the whole disk. It is now kept, and opened again.

**Fixes that failed.** The documents were first changed to allow the exits, which is no fix. The first file system returned errors from listing a folder. Pebble lists its folder late in opening, and
a failure there left a compaction that crashed.

**Test.** `TestNoErrorOfTheDiskEndsTheProcessOrLosesAConfirmedWrite` in `kv` fails each call to the file system in turn. `server/disk_errors_test.go` has three drills, and the checker's two now allow no exit.
Of the relatives, the index, the pledged log and the mark of damage have tests. The checker's program also ran for two minutes on three stores, and on one, whose reads and fsyncs failed and recovered many times a second, with restarts. None exited.

**Cost.** A store stops voting at the first error on a table too, where Pebble used to try again. Linking a model's file takes one more fsync on each store.
If the failing store has the longest log when the others need a round, they wait for its disk, as they would for a store that is down (S4).
