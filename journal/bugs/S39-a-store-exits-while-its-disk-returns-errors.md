# S39: a store exits while its disk returns errors

This bug is open. The author of the checker's drills `fail-reads` and `fail-syncs` found it.

**How it showed.** A store whose reads or fsyncs returned EIO exited, at every start until the errors stopped. Promise 41 of the saved list allows one exit for damage, and no more.

**Cause.** The store's database ends the process when it can't write its log.

**Fixes that failed.** None has been tried. The documents were first changed to allow the exits. That is no fix, and has been undone. Those two drills still allow the exits, so that they can check that nothing is lost.

**Test.** `TestAStoreOutlivesErrorsOfItsDisk` is expected to fail.
