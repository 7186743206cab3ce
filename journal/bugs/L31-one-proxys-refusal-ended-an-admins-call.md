# L31: one proxy's refusal ended an admin's call

An independent tester suspected this bug, and we reproduced it in a test.

**How it showed.** One gateway was behind a proxy that bars the admin's calls, and another was not. About half the publications failed with that proxy's 403.

**Cause.** The refusal of a proxy was final for every call but a submission, as if any gateway would give it.

**Fix.** The other gateways that are up are asked first.

**Test.** `TestAProxyThatBarsACallHidesNoOtherGateway`.

**Cost.** None.
