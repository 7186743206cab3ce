# STO6. A passing disk error counted as a restart

**Found by** an independent test of the stores.

**How it showed.** Of six stores, one zone was away. Both disks of another zone returned errors for two seconds. No process stopped, yet nothing was accepted until the first zone was back.

**Cause.** A voter dropped its memory of what it had synced after any fault, and so did a reading of the log that failed. A recovery then counted both stores as restarted, and so as stores that may have forgotten something.

**Fix.** An error of the disk keeps the memory, since a write that failed was never acknowledged. The log is compared with the memory once it can be read again. Damage, or a log that falls short, still drops it for good.

**Test.** `TestAPassingErrorOfTheDiskIsNoRestart` failed before the fix.

**Cost.** None.
