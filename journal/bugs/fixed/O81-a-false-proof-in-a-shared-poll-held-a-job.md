# O81: a false proof in a shared poll held a job

An independent tester found this way around the fix for L24.

**How it showed.** One gateway named a wrong proof in its answer to a wait for many, and another was off. Most results had not come after two minutes.

**Cause.** That answer was checked by a call with the client's whole patience, once for each ID.

**Fix.** It is checked as a lone wait's answer is, and those who wait for one proof share the few seconds.

**Test.** `TestAFalseProofInASharedPollWaitsForNoGatewayThatIsDown`.

**Cost.** None.
