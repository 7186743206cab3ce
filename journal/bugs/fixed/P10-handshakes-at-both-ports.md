# P10. A flood of new connections at both ports made requests late

**Who found it.** An independent check of the fix for G1.

**How it showed.** Strangers opened 3,000 connections a second to the two ports of a gateway of one core, from a light tenant's own address. That tenant was refused, and 3 of its 17 accepted requests were late.

**Cause.** There were three. Each port had a queue of turns of its own, so the two took two rounds for each of the seal's. Every handshake was charged the same, though the caller picks the curve, and those with P-384 took 56% of the core.
And the public port closed the tenant's new connections along with the flood's, which is [G13](../G13-newcomers-at-a-floods-address.md).

**Fix.** A node has one queue for all its ports. A handshake is timed, and charged what it takes, which also covers an operator's dear key. The key exchange must be X25519, X25519MLKEM768 or P-256.

The author of the fix saw a relative, by reading. At the nodes' own ports a stranger could show certificates that vouch for each other, and have TLS check a hundred signatures by keys of its choice.
So a node now refuses a chain that is longer than any node's, repeats a name or has another kind of key, before it checks a signature.

With all that and G13's lobby, the same scene had all 185 of the tenant's requests accepted at their first call, and the slowest result took 8 s of its 30.

The margin is thin on a crowded machine. The first run of `hellos-both`, beside other work and before G20's changes, had 20 of each light tenant's 184 requests busy, though none was late. Later runs had 2 of 124, and none of 184.

**Fixes that failed.** Without the lobby nothing was late, but 67 of the tenant's 256 submissions got no answer. Allowing a chain only two certificates shut nodes out after a replacement of the authority, which adds up to three.

**Test.** `TestAHandshakeIsChargedWhatItTakes`, `TestACallerCannotPickADearKeyExchange` and `TestACallerCannotMakeAHandshakeDear`. `make check-floods` plays the scene, and the flood `hellos-both`, whose hellos are of a curve that is allowed.

**Cost.** A client that has only P-384 or P-521 can't connect, and one that prefers them takes a round trip more. A caller whose certificate is refused always gets TLS's alert "bad certificate", and no more exact one.
