# A87: each submission first waited for a slow refusal

An independent tester found this bug in the fix for A80.

**How it showed.** With two gateways cut off from the scheduler, 1,000 claims took 55 s, against 6 s with only the third address.

**Cause.** Such a gateway takes 3 s to say busy, and was still tried before the scheduler's.

**Fix.** While no other gateway takes anything, one that has just refused comes after the scheduler's.

**Test.** `TestTheSchedulersGatewayIsNotSparedIfNoOtherTakesAnything` counts the refusals.

**Cost.** Each refusing gateway is still asked again every 3 s, so such a job remains slower than with no cut.
