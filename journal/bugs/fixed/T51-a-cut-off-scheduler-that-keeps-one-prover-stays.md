# T51: a cut-off scheduler that keeps one prover stays in office

An independent tester found it while attacking the fix for [T31](T31-a-scheduler-that-only-the-stores-could-hear-kept-its-office.md).

**How it shows.** The scheduler's gateway and one prover of three are cut off from the other gateway and provers, and all reach the stores. The other gateway answers every request busy for as long as the cut lasts. Clients that reach the scheduler's gateway are served, by its one prover.

**Cause.** A scheduler heeds an appeal only if it has no live prover. By the code, one that is banned or too small counts too, and then accepted requests wait for the cut to heal.

**Fix.** The election compares the schedulers' [reach](../../roles.md#the-election), in place of appeals.

**Test.** `TestASchedulerThatKeepsOneProverYieldsToOneThatMoreGatewaysReach`.
