# WC8: a cancelled job replaced scores

An independent test of the fixes to the clients found it.

**How it showed.** With `--no-receipts`, an expired job was sent again and cancelled. Its errors replaced the only scores.

**Cause.** A job's old scores were counted only if some of its lines had expired.

**Fix.** They always are.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/FewerScoresReplaceNoOthers`.

**Cost.** None.
