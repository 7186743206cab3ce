# DL5: --scores replaced another input's table

An independent test of the clients found it.

**How it showed.** Two inputs had folders of their own and the same `--scores`. The second replaced the first's table, and exited 0.

**Cause.** Only the old table's header was checked.

**Fix.** The table is under [DL1](DL1-a-jobs-scores-gave-way-to-other-claims.md)'s rule.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/NoScoreLeavesAFile`.

**Cost.** A script that writes each night's scores to one name must first move the last night's away.
