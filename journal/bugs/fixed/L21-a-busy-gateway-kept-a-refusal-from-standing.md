# L21: a busy gateway kept a refusal from standing

An independent tester found this bug in the fixes for L1 and L2.

**How it showed.** One claim did not fit the model, and one gateway's proxy answered every submission with 429. The job went on until `--busy-limit`, and wrote no results.

**Cause.** A refusal waited for the busy gateway's opinion, with no bound.

**Fix.** It waits for about three seconds.

**Test.** `TestARefusalStandsBesideAGatewayThatIsAlwaysBusy`.

**Cost.** A gateway's false refusal stands if every other gateway is busy for that long. It spends no ID.
