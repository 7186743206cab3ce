# KNO22. A revoked gateway keeps its keys, and two smaller holes

**Found by** a reading of what the pages of 0.3.0 admit. It is open.

**How it shows.** Whoever has a revoked gateway's folder still has the log's key. A prover can have the others open a TLS connection to any host that they reach. `date` keeps whatever cosignatures a gateway sends, and only `audit --witness` checks them.

**Cause.** Revoking a node replaces no shared key. A prover names its own address. `date` has no witness's key.

**What would cure it.** Replace the keys on revoking, bind addresses to certificates, and give `date` the witness's key.

**Test.** `TestARevokedGatewayHasNoKeyThatIsStillInUse` is marked as expected to fail. The other two have no test.
