# T51: a cut-off scheduler that keeps one prover stays in office

This bug is open. An independent tester found it while attacking the fix for [T31](T31-a-scheduler-that-only-the-stores-could-hear-kept-its-office.md).

**How it shows.** The scheduler's gateway and one prover of three are cut off from the other gateway and provers, and all reach the stores. The other gateway answers every request busy for as long as the cut lasts. Clients that reach the scheduler's gateway are served, by its one prover.

**Cause.** A scheduler heeds an appeal only if it has no live prover. By the code, one that is banned or too small counts too, and then accepted requests wait for the cut to heal.

**What might fix it.** An appeal could say how many provers call, and win only with more than the scheduler has, or the two sides would take turns for ever. One side's gateway is busy whichever wins. We have not tried that.

**Test.** `TestASchedulerThatKeepsOneProverYieldsToAGatewayWithMore` is marked as expected to fail.
