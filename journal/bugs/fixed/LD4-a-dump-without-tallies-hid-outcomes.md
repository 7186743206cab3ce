# LD4. A dump without its tallies hid outcomes from the listing

An independent test of earlier leads found it.

**How it showed.** After a go-on on a dump that lacked the rows of `tallies`, the listing had 1 of 6 outcomes, and `fsck` passed. Without `usage` the counts were short.

**Cause.** No check of a partial restore knew either table.

**Fix.** A node refuses a database in which either is wrongly empty. A go-on or a restore counts again what they lack, from the bucket. `fsck` checks both.

**Test.** `TestGoOnCountsAgainWhatADumpLacks`.

**Cost.** Two scans of `tallies` in each go-on, and one in a whole `fsck`.
