# YO1. A scheduler that missed an outage deleted early

**Found by** an independent test of the operator's tools.

**How it showed.** The cold bucket was down for the whole retention, and a scheduler was paused or stopped meanwhile. Seconds after both were back, every result got 404.

**Cause.** [UC1's fix](UC1-results-aged-while-their-bucket-was-down.md) had the schedulers look for outages, while a gateway kept the time. A scheduler counted all the time between two passes that had met none.

**Fix.** The gateway that keeps the time reads the oldest segment itself, and the keyring, and its stopwatch runs only while it can. That also covers gateways that alone are cut off from the bucket, and a keyring that they can't open. The schedulers' check and their notes of outages are gone.
We weighed counting at most a few passes' time between two readings. Nothing would then age while the schedulers alone were down.

**Test.** `TestNoOutcomeAgesWhileThisGatewayCannotReadIt`, and `TestNoOutcomeAgesWhileItsBucketIsDown`, whose stopwatch now asks the gateway's probe.

**Cost.** Each gateway, and no longer each scheduler, reads a segment once a minute, or more often in its first hour or under a short retention. An outage may count until the next read.
