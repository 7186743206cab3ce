# WEB1. The live page was green beside a gateway that refused work

**Found by** an independent test of 0.3.0's pages, in Chromium.

**How it showed.** A gateway that was cut off from the stores answered 503. Another gateway's page called it "serving", with no warning. So did `status`.

**Cause.** The status asked each node only whether it was up.

**Fix.** It also asks each gateway whether it is ready. The page then says "refusing work", and the page and `status` both warn.

**Test.** `TestTheLivePageWarnsOfAGatewayThatIsCutOff`, which failed before.

**Cost.** One more call to each gateway for each status.
