# The clients kept going back to a gateway that was cut off

**How it showed.** Beside one gateway that could not reach the stores, up to 23% of the results reached the Go client late. This is the client's half of P4.

**Cause.** The client forgot a failure after 3 s, and each call for a result, a proof or an inclusion file could then spend 8 s there. It also ranked a gateway that had failed with one that had only asked to be spared.

**Fix.** A gateway that has failed is asked last by every kind of call, until a later call has succeeded there. One submission probes it every 3 s.

**Test.** `TestAGatewayThatFailedGetsOnlyProbes` in `client`.

**Cost.** A client that only waits does not go back to a gateway that has recovered until the others fail, or say "pending".
