# WEB5. Open bulk work seemed to have no age

**Found by** an independent test of the two pages.

**How it showed.** With frozen provers the live page showed 600 open requests beside "0 s age of the oldest" and "0 s backlog".

**Cause.** Both figures leave out waiting bulk work, since they are held against the deadline. Their labels did not say so.

**Fix.** The labels say so. The page still shows no age of bulk work.

**Test.** `TestTheLivePageSaysAtOnceThatItsGatewayIsSlow` waits for the labels, and timed out before the fix.

**Cost.** None.
