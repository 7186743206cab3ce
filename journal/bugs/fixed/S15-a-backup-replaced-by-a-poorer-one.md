# `backup` replaced a backup with one that held less

**How it showed.** After an older backup had been restored, `backup` overwrote a newer one that had the only list of a model's files. In a folder whose manifest was lost, it deleted the segments that the cluster lacked.

**Cause.** It compared only the last segment, and only if there was a manifest.

**Fix.** It also refuses if the earlier backup has a file that the cluster lacks, or has counted more changes. With no manifest, it compares the last sound segment in the folder. An open request of an abandoned history is still overwritten once the cluster has counted as many changes.

**Test.** `TestABackupIsNotReplacedByOneThatHoldsLess` in `internal/storage/store/builtin/server`.

**Cost.** None.
