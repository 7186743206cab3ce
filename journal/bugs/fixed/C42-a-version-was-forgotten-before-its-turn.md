# C42: a version was forgotten before its turn

An independent review found this bug in the fix for K8, by reading.

**How it showed.** In the simulator, a version that did not fit beside three others was asked for every 80 s. All its requests were refused.

**Cause.** A version waits a deadline for its turn, and was forgotten after a minute with no request.

**Fix.** It is remembered for four deadlines.

**Test.** `TestAVersionThatIsAskedForOnceInADeadlineGetsItsTurn`.

**Cost.** The scheduler keeps unused manifests for longer. A version that is asked for more seldom than that gets no turn, but would miss it anyway. Two simulated worlds of 2,000 now refuse a few of a light tenant's requests, but only because they draw other events (K9).
