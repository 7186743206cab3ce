# O83: a static page passed for a proxy that works

An independent tester found this bug in the fix for L22.

**How it showed.** For 8 s the proxies answered every `GET` with a page and every `PUT` with 405, and `submit` exited 1. A proxy's 400 for a proof of consistency was reported as a fork.

**Cause.** Any success of the call for the list of models was taken to show that the proxy passes calls on.

**Fix.** The answer must be a list of models. And a page never counts as the operator's denial of a checkpoint.

**Test.** `TestAStaticPageIsWaitedOutAndNoPageIsAFork`.

**Cost.** None.
