# The move to external storage passed beside stores that were running and newer (partly fixed)

**How it showed.** The nodes ran on the operator's machine, from copies of their folders. `restore` of an old backup to PostgreSQL succeeded with no `--accept-loss`, and a result became a 404.

**Cause.** It inspected the operator's copy of each store, which had never run, and called no store.

**Fix.** It calls every store, and refuses if one answers. A folder from which no store has run counts as not inspected, so the move then needs `--accept-loss`. An independent review broke that with a folder from which the store had once run, while the real store was stopped. The move now also needs `--accept-loss` if every folder is older than the backup. **What is left:** the backup may be as old as the folder. Nothing that the command can read then shows that the store has run elsewhere.

**Test.** `TestExternalStorage/the_stores_run_from_another_folder` and `…/the_stores_have_left_their_first_folder`, in `test`. `TestTheMoveNoticesAStaleFolderBesideAStaleBackup` shows what is left, and is expected to fail.

**Cost.** The move waits up to 20 s for a store whose host is silent.
