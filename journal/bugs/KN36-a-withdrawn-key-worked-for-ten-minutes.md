# KN36. A key that an issuer had withdrawn worked for ten minutes

The docs admitted this, and a review of the known issues listed it.

**Cause.** A gateway believed an issuer's list of keys for ten minutes.

**Fix.** It fetches the list again after 30 s, and believes it for a minute.

**Test.** `TestAWithdrawnKeyStopsWorkingWithinAMinute`, in `internal/role/gateway/issuers`.

**Cost.** Ten times as many fetches: two a minute from each gateway, while the issuer's tokens are in use.

**The second fix.** While the issuer could not be reached, its last keys still worked for an hour. So a gateway that was only cut off from the issuer took a key that had been withdrawn.
Nothing then tells a withdrawn key from a good one, so the gateway now does as it does with no lease: a minute after its last fetch, it answers both with 503. A fetch that fails in that minute's second half is repeated every 5 s, so an outage of 20 s refuses no token that is in steady use.
`TestAWithdrawnKeyStopsWorkingThoughItsIssuerCannotBeReached` and `TestAShortOutageOfAnIssuerRefusesNoCall` show both.

**Its cost** is availability: a longer outage stops the issuer's tenants, where before they could go on until their JWTs expired, for up to an hour. Accepted work goes on, and tokens with a secret are not affected.

**What is left.** The same entry listed that a hostile prover can make work late. Until its time is up, such a prover looks like an honest one that is at work. Only giving every task to two provers would end that, at twice the cost, and two hostile ones would bring it back.
`TestAProverThatTurnsHostileMakesNoWorkLate` is expected to fail. Its p99 is 130 s, and 22 s if the prover stays honest.
