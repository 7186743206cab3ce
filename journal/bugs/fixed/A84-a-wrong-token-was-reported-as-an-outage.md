# A84: a wrong token was sometimes reported as an outage

An independent tester found this bug in the fix for A3.

**How it showed.** With a wrong token, `submit` exited 3 in 4 runs of 660, where it should exit 1.

**Cause.** The first refusal stopped the other calls before it was recorded, so one of their errors could be reported in its place.

**Fix.** It is recorded first.

**Test.** `TestTheFirstRefusalIsTheOneThatIsReported`. The bug is a race, so without the fix that test fails only now and then.

**Cost.** None.
