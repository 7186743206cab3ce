# G42. A move takes an abandoned database for the one in use

This bug is open. An independent tester found it while trying to break the fix for [S50](S50-a-half-finished-move-cannot-be-finished.md).

**How it showed.** A first move loaded its backup, and failed because the store had stopped. A second move, to another database and bucket, passed, and a result was confirmed there. The first move was then run again from an earlier copy of the operator's folder. It passed with no `--accept-loss`, and a gateway from that copy answered 404 for the result. If the first database had never been loaded, the move was refused.

**Cause.** The seal does not name its destination, so any finished load of the same backup is taken for the one that the stores were sealed for.

**Fix.** None has been tried. Each load could get a random name, which the database and the seal both keep.

**Test.** "two databases hold the backup", in `TestExternalStorage`, is expected to fail.
