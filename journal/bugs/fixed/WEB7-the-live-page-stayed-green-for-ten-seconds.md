# WEB7. The live page stayed green for ten seconds

**Found by** an independent test of the two pages.

**How it showed.** The page showed a frozen gateway's last answer as if it were new.

**Cause.** It said nothing until its call timed out.

**Fix.** After 3 s with no answer the page says so, and dims its figures. It goes on waiting.

**Test.** `TestTheLivePageSaysAtOnceThatItsGatewayIsSlow`. Before the fix it stopped at an earlier step, so it was not seen to fail at this one.

**Cost.** None.
