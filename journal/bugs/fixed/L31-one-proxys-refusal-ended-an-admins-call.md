# L31: one proxy's refusal ended an admin's call

An independent tester suspected this bug, and we reproduced it in a test.

**How it showed.** One gateway was behind a proxy that bars the admin's calls, and another was not. About half the publications failed with that proxy's 403.

**Cause.** The refusal of a proxy was final for every call but a submission, as if any gateway would give it.

**A fix that failed.** We first had the gateways that are up asked once. An independent tester then lost the other gateway's answer, and `model activate` said that it was refused, though the switch had been made (O152).

**Fix.** A proxy's refusal stands only once every gateway has refused. So does a 429 to an admin's change, which another tester found to be a way around (O175).

**Test.** `TestAProxyThatBarsACallHidesNoOtherGateway` and `TestAProxysRefusalDoesNotStandForAGatewayWhoseAnswerWasLost`.

**Cost.** Beside a gateway that is down, a call that a proxy refuses takes the client's whole patience, and ends as unreachable.
