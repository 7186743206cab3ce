# The move to external storage passed beside stores that were running and newer (partly fixed)

**How it showed.** An independent review ran the nodes on the operator's machine, from copies of their folders. `restore` of an old backup to PostgreSQL succeeded with no `--accept-loss`, and a result became a 404.

**Cause.** It inspected the operator's copy of each store, which had never run, and called no store.

**Fix.** It calls every store, and refuses if one answers. A folder from which no store has run counts as not inspected, so the move then needs `--accept-loss`. An independent review broke that with a folder from which the store had once run, while the real store was stopped. The move was then made to refuse if every folder is older than the backup, but the backup may be as old as the folder. Nothing in the folder showed that the store had run elsewhere.

Now the store leaves that trace (`incarnation/home.go`). While it runs in the operator's folder, its data has a file `home` that names that place. A copy removes the original's file before it runs, and the move inspects only a folder whose file names the folder itself. A store that has left the operator's folder and can't reach the original, as on another host, refuses to start, and says which two files to remove ([P15](P15-a-moved-store-did-not-start.md)).

Asking for `--accept-loss` on every move was rejected. Operators would always give it, and it also overrides the check for a store that is newer than the backup.

**What is left.** A further review (S40) found three ways to run a store elsewhere that leave no such trace: from an empty disk, from a restored one, and from a copy at the same path on another host. In each the operator's folder is, byte for byte, that of a store which simply stopped, so no check of it can tell. Only asking for the operator's word on every move would close that. `TestTheMoveNoticesAStoreThatWasRestoredElsewhere` is expected to fail.

Two more things can't be told from a store that simply stopped: an old disk that is put back in the same place, and the operator's whole folder once it has been copied to another host and is used there. The second is the limit that [X2](X2-up-on-a-copy.md) has for `up`. A move in the folder that was left behind changes nothing in the one that is in use.

**Test.** `TestTheMoveNoticesAStaleFolderBesideAStaleBackup`, `TestExternalStorage/the_stores_run_from_another_folder` and `…/the_stores_have_left_their_first_folder`, in `test`, and `home_test.go` in `internal/store/builtin/incarnation`.

**Cost.** The move waits up to 20 s for a store whose host is silent. A store's data may have one more file. Taking a store that has run in the operator's folder to another host, user or container takes one more step. After the operator's folder has been renamed, the move needs `--accept-loss` until the stores have run there.
