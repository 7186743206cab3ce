# YC5. One useless prover kept a cut-off scheduler in office

An independent test of the core cut the elected scheduler off from all provers but one, which made bad proofs or hung. The standby reached them all. There was no election, and accepted requests failed at forty deadlines.

**Cause.** Provers counted in [the election](../../roles.md#the-election) only as some or none.

**Fix.** Their number breaks a tie while the elected scheduler is halted: each version that has open work is stalled, has no prover that can take it, or has only suspended ones. In the same test the worst request then took 12 s with bad proofs, and 17 s with a hung prover, of a deadline of 30 s.

**Rejected.** If the elected one counted only provers that deliver, a fleet that is all bad would depose each scheduler in turn, and each election ends the bans. If the number always counted, a prover could depose a working scheduler by greeting only its rival.

**Test.** `TestASchedulerWhoseOnlyProverIsUselessYieldsToOneThatHearsMore`. `TestASchedulerThatIsServedDoesNotYieldToOneThatHearsMoreProvers` holds the limit.

**Cost.** The reach had a larger scale, until that caused [DC5](DC5-a-cut-off-scheduler-outranked-one-of-0.2.0.md). A standby that hears other provers, but no more of them, still does not take over.
