# WS3. A round that was cut short stopped a live majority

**Found by** an independent test of the fix of [KN17](KN17-a-live-majority-waits-after-a-pause.md).

**How it showed.** C was paused, and B was lost during the round that was to take it back. C woke. A and C had never stopped, and accepted nothing.

**Cause.** The round had turned A's voter off, and only another round could turn it on.

**Fix.** A store that had settled before a pact's round, and whose log is unchanged, turns its voter on again when an absent store returns. `member/resume.go` has the argument.

**Test.** `TestALiveMajorityGoesOnThoughAPactsRoundIsCutShort`. The model of pacts has the rule too. It lost no entry in three budgets, of up to 13 million states, and loses one if any store may resume.

**Cost.** None.
