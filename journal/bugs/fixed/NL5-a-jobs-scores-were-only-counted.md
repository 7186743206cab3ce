# NL5: a job's scores were only counted

We found it by reading, while looking for siblings of YL2.

**How it showed.** A job's results replaced a file that had as many scores, of other lines. That could happen if a job had failures, expired, was sent again, and then had others.

**Cause.** The guards of the file and of the receipts compared counts.

**Fix.** They compare the lines' IDs.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/FewerScoresReplaceNoOthers`.

**Cost.** Eight bytes of memory for each old score.
