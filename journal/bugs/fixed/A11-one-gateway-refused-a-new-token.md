# One gateway that was cut off stopped every client with a new token

**How it showed.** A tenant was added during a partition. Its `submit` exited 1 with "send a valid token", though the other gateway knew the token.

**Cause.** The client took a 401 for what every gateway would say.

**Fix.** A 401 is final only once every gateway has refused, or the others have been failing for the client's patience. So are a redirect, a 410 for a submission, and any refusal of what the network owes an accepted request. `status` waits for a better answer in the same way.

**Test.** `TestOneGatewayCannotRefuseForAll` and `TestATokenThatNoGatewayKnowsIsRefused` in `client`.

**Cost.** While a gateway is down, a wrong token is reported only after a minute.
