# FXB2. `restore --accept-loss` named none of the backup's losses

**Found by** an independent test of the fix of [KNO4](KNO4-a-locked-backup-that-lacked-results-passed.md).

**How it showed.** The stores were lost, so `restore` asked for `--accept-loss`, to leave out what came after the backup. With that it exited 0. No run had said that the backup lacked a pack, whose results got 503.

**Cause.** The first refusal came before the backup was judged, and with the flag the verdict was dropped.

**Fix.** The restore warns of each loss that it went past, and `--json` lists them as `losses`.

**Test.** `TestARestoreNamesWhatItsBackupLacks`. It and the finder's script failed before.

**Cost.** None. One flag still gives both consents, so an operator who prefers an earlier, whole backup must restore again.
