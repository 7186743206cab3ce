# KNO11. Files that earlier releases prepared kept their faults, and nothing said so

**Found by** a reading of what 0.3.0's own pages admit.

**How it showed.** A file that an earlier `prepare` had misread went on giving its scores after an upgrade. Only the changelog said to prepare it again.

**Cause.** A prepared file did not say which release had made it.

**Fix.** `prepare` now writes `sliceproof.rules`. `model publish` warns of a prepared file without it, and `store migrate` names each active version that has such a file.
No more can be done: the file is the version, its receipts are true of it, and only its owner has the model that it was made from.

**Test.** `TestAFileThatAnEarlierReleasePreparedIsNamed`. Nothing warned before, and we did not run it on the old code.

**Cost.** The migration reads the outline of each active version. A file with a salt of its owner's own, of 64 hex digits, gets the warning too.
