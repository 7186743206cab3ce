# OPS4. An intruder's limits passed `--as-of`

**Found by** an independent test of 0.3.0's tools for operators.

**How it showed.** An intruder opened a private model to all. A restore to an earlier time, from the follower's folder, left it open.

**Cause.** Every copy of the limits is merged, and the higher serial number wins, though it loosens.

**Fix.** With `--as-of`, each later limit that loosens is replaced by one that allows only what both allow, under a still higher number. So no folder, disk or gateway can bring the intruder's back.
`restore` names every tenant and model whose limits changed later.

**Test.** `TestARestoreToAnEarlierTimeTakesOnlyWhatRestricts` on both kinds of storage, and `TestTightenedLimitsAllowOnlyWhatBothDo`. On the old code the first stopped earlier, at LED10. The finder's script failed before, and passes.

**Cost.** The operator's own later loosenings are undone too.
