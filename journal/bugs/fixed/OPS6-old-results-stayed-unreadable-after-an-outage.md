# OPS6. Old results stayed unreadable after an outage

**Found by** an independent test of the operator's tools.

**How it showed.** Restored stores had no room to copy their backup, and served from it. After its bucket had been silent for 100 s, old results got 503 until the stores restarted.

**Cause.** No reader calls a bucket that is silent. For a backup only the copying did, and that needs room.

**Fix.** Each store probes a silent backup until it answers. Copying back also goes on while a pack can't be moved to the cold bucket.

**Test.** `is read again after an outage`, in `TestALockedBackup`, tests the probe. Only the case that first showed the bug, which needs small disks, tests that a running store calls it.

**Cost.** None while the backup answers.
