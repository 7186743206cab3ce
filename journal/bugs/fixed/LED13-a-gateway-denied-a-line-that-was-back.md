# LED13. One gateway called a line lost that had been put back

**Found by** an independent test of other tests' leads.

**How it showed.** A gateway that had been asked for a line while its segment was given up answered 410 for good.

**Cause.** Its cached index of the job's lines recorded the loss.

**Fix.** The index records which segments it lacks, and a miss asks for those again.

**Test.** `TestEveryCallAgreesOnWhatIsGone` covers it. Before the fixes it failed at its first check of a loss, so it was not seen to fail for each bug alone.
