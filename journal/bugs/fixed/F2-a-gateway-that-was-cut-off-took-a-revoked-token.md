# F2. A gateway that was cut off took a revoked token

**How it showed.** A gateway and a store were cut off together, and a token was revoked. The command warned, and exited 0. The token still read a receipt 40 s later. No disk was old, and PostgreSQL had it too.

**Cause.** Results were promised with no quorum, so a gateway went on with the tokens that it last knew.

**Fix.** [The lease](../../lease.md). The command exits 0 only once every store has the revocation, and the leases from before it have ended.

**Test.** The scene `revoked` of `test/promises/left-behind.py`, on both kinds of storage; `TestARevocationIsFinalOnlyOnceEveryStoreHasIt` in `internal/admin/access`; and the tests of `internal/role/gateway/lease`.

**Cost.** A revocation takes 1.25 s more, and exits 3 while any store is down.
