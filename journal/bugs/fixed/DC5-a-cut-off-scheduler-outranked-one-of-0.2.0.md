# DC5. A scheduler that was cut off outranked one of 0.2.0

An independent test of the core found this in [YC5](YC5-one-useless-prover-kept-a-cut-off-scheduler-in-office.md)'s fix, which no release had.

**How it showed.** In the midst of an upgrade, the new scheduler was cut off from both gateways. The old one never took over, and nothing was accepted.

**Cause.** To make room for the number of provers, the reach had been multiplied by 65,536. So any new scheduler with a prover and a sealer had more than any old one.

**Fix.** The reach has 0.2.0's scale again. A halted scheduler asks its rivals how many provers they hear, and counts one gateway fewer if one hears more, or if none answers.

**Test.** `TestASchedulersReachIsOnTheScaleOfTheLastRelease`. YC5's two tests are unchanged.

**Cost.** Two schedulers that can't call each other take turns for as long as no prover does any work. Of three, a standby with no more provers may take over first, and then gives way in turn.
