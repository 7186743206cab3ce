# T4: a request failed while it waited for its seal

An independent review found this bug, by reading, and an independent tester on real processes.

**How it showed.** In the simulator, a request whose batch was proved failed at twice the deadline while the seal was still to come. So did one that waited behind it. A seal may take a minute, whatever the deadline.
With a twentieth of a core for the scheduler's gateway and a deadline of 30 s, 28 of 49 accepted requests failed. With the fix none of 67 did.

**Cause.** Only the provers' tasks counted as progress.

**Fix.** So does a late batch's wait to be sealed and stored. The scheduler resigns if either takes too long, so the wait has a bound.

**Test.** `TestARequestDoesNotFailWhileItWaitsForSeals`.

**Cost.** If a late batch's seal fails, its requests fail two deadlines later.

## The starved scheduler kept its office

**How it showed.** In the same runs a seal took 30 to 40 s. What the scheduler had accepted was late, and nine new requests in ten were answered busy, beside a healthy gateway.

**Cause.** It resigned only if a seal took over a minute, since a successor may be no faster.

**Fix.** If there is another gateway, it also resigns after a seal that took over 15 s and over a third of the deadline. It stores that batch first, and does this at most once in ten minutes. So if all the gateways are slow, every term still makes progress, and the office soon stays put.

**Tests.** `TestASchedulerResignsIfEverySealOutlastsTheDeadline` and `TestASlowGatewayFinishesItsSealAndSeldomResigns` fail without the fix. On real processes the other gateway took over after the first slow seal, and 369 of 477 requests were accepted, none of them late.

**Cost.** The first slow seal is waited for, so the requests in and behind it can be late. If the other gateways are as slow, or are down, each pays for one needless election in ten minutes.
