# A lost model file could not be repaired, though `model publish` reported success

**How it showed.** The bucket lost a version's card. `fsck` said that there was no damage, and publishing the same file again succeeded. That version's results and the log's checkpoint stayed 503.

**Cause.** Publishing wrote no file of a version that was listed, and `fsck` read no model's files.

**Fix.** Publishing reads a listed version's files back, and writes those that it can't. Each read has its own time limit, so one damaged file doesn't make the others seem lost. A manifest that was written again gets a new trial batch. `fsck` reads every published version's files. `status` still does not read them.

**Test.** `TestExternalStorage/a_cluster_outgrows_its_stores`, in `test`.

**Cost.** Publishing a version again, and `fsck`, read all of its weights.
