# F1. An abandoned switch undid later ones

**How it showed.** `model activate V2` hung at a gateway that was cut off from the stores, and was interrupted. The operator ran it again, and then went back to V1. Both exited 0.
When the cut healed, TCP delivered the first call, and new requests got V2: in 3 of 8 tries.

**Cause.** A nonce ties together the attempts of one command. Nothing tied a command to the state that its operator had seen, so a rerun fenced nothing.

**Fix.** A switch names the one that it follows, and the stores refuse it if there has been another. The client reads the number first, and reads it again after a 409.
For a call that names none the gateway reads it, and does not try again by itself, since it can't know that the caller is still there.
In the built-in stores the condition makes the command version 2. The commands of 0.1.0 have no condition, and replay as before.

**Test.** "an abandoned switch undoes nothing" in the conformance tests of both stores; `TestASwitchIsRefusedUnlessItFollowsTheLast` and `TestASwitchThatNamesNoOtherUndoesNoneThatOvertakesIt` in `internal/role/gateway`; the scene `switch` of `test/promises/left-behind.py`.

**Cost.** One more read for each switch. Of two plain HTTP switches at once, one may get 503.
