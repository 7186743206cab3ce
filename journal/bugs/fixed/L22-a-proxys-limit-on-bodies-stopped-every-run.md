# L22: a proxy's limit on bodies stopped every run

An independent tester found this bug in the fixes for L1 and L2.

**How it showed.** Every gateway was behind a limit of 1 MiB, and one claim was larger. Or the proxies put their own page on each 404. `submit` exited 3 with no results.

**Cause.** Every page counted as a gateway that was down, even one that was about a single call.

**Fix.** After a page the client asks that address for the list of models. If that passes and the call then gets the same page, the page is a refusal of the call.

**Test.** `TestThePageOfAProxyThatPassesOtherCallsOnIsAboutTheCall`.

**Cost.** Such a refusal takes three calls at each gateway.
