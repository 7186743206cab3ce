# S61: `fsck` passed a stopped store with no list of model files

**Who found it.** An independent review.

**How it showed.** `archive/model-files` was deleted from a restored store, and `fsck` found nothing. Without a quorum that store could have served no card.

**Cause.** A new store has no such file, so its absence was never a finding.

**Fix.** It is one if the store's own state names any file. A running store writes the list again by itself, after its next scrub.

**Test.** `TestFsckFindsThatTheListOfModelFilesIsGone` in `internal/storage/store/builtin/server`.

**Cost.** None.
