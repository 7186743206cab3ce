# YL1: the same `submit` replaced its scores with errors

An independent test of the clients found it. No release had it.

**How it showed.** Two of three claims were first sent with a bare `PUT`. `submit --no-salt` gave three scores. The same command again exited 1, and left errors in place of two.

**Cause.** Since WA3 the client takes the salt that the gateways added. The next run compared the receipt with the bare request, and nothing kept that error from replacing a score.

**Fix.** If a sound receipt does not match a request that has no salt, the run asks for the gateways' salt key, and verifies with that salt. Sending the request again would give the salt too, but would spend an ID that has expired. YL2's rule keeps the scores in any case.

**Test.** `TestSubmit/ClaimsThatAGatewaySalted`.

**Cost.** Such a run makes one call, and so needs the network. The Go client gains `GatewaysSaltKey`.
