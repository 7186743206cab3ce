# VA2. A retried switch was made twice during an upgrade

An independent test of the fixes to access found this. No release had it.

**How it showed.** A gateway of 0.2.0 made a switch, and its answer was lost. Another operator rolled back. The first command's retry reached an upgraded gateway, and undid the rollback.

**Cause.** With AC12's fix, the two releases gave the stores different nonces for one call. So the retry got 409, and the client sent a new switch with a fresh `after`.

**Fix.** Our client binds its nonce to the body itself, and a gateway leaves a bound nonce as it is. So both releases store the same, whichever comes first. For any other caller, a gateway asks the stores about the bare nonce before it answers 409.

To store the bare nonce on its first use would suit every caller. But a switch with a shared nonce and an old `after` would then get 200 without being made, long after the upgrade.

**Test.** `TestASwitchIsMadeOnceByGatewaysOfTwoReleases`, in `internal/role/gateway`.

**Cost.** One more call to the stores before such a 409. A bare nonce that goes first to a new gateway and then to an old one still gets 409, which the command of 0.2.0 answers with a new switch. So switch with the new command while the gateways' releases differ.
