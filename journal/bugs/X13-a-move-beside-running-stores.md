# The move to external storage passed beside stores that were running and newer

**How it showed.** The nodes ran on the operator's machine, from copies of their folders. `restore` of an old backup to PostgreSQL succeeded with no `--accept-loss`, and a result became a 404.

**Cause.** It inspected the operator's copy of each store, which had never run, and called no store.

**Fix.** It calls every store, and refuses if one answers. A folder from which no store has run counts as not inspected, so the move then needs `--accept-loss`. A stale copy of a folder that did once run, whose real store is stopped, still can't be told from the real one.

**Test.** `TestExternalStorage/the_stores_run_from_another_folder`, in `test`.

**Cost.** The move waits up to 20 s for a store whose host is silent.
