# P14: one flipped bit in a gateway's file changed the tokens

An independent check of the promises found this bug.

**How it showed.** One bit turned `team-1` into `team-3` in a gateway's file of tokens. With no quorum, the first tenant then read the other's result. Another bit revoked an honest prover for the whole cluster, for good.

**Cause.** Any file that parsed was believed, and a gateway gives the stores the changes that they lack.

**Fix.** The file has a hash of its contents, and a damaged one counts as missing.

**Test.** `TestADamagedFileOfTokensIsNotBelieved`, and the scene `flipped-bit` of the second checker.

**Cost.** The file's format has changed. A gateway with a damaged or older file takes no tenant's token until the stores have answered.
