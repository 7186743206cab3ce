# KN36. A key that an issuer had withdrawn worked for ten minutes

The docs admitted this, and a review of the known issues listed it.

**Cause.** A gateway believed an issuer's list of keys for ten minutes.

**Fix.** It fetches the list again after 30 s, and believes it for a minute.

**Test.** `TestAWithdrawnKeyStopsWorkingWithinAMinute`, in `internal/gateway/issuers`.

**Cost.** Ten times as many fetches: two a minute from each gateway, while the issuer's tokens are in use.

**What is left.** While the issuer can't be reached, its last keys work for an hour. Nothing then tells a withdrawn key from a good one, and refusing both would let an issuer's outage stop its tenants.
The same entry listed that a hostile prover can make work late. Until its time is up, such a prover looks like an honest one that is at work. Only giving every task to two provers would end that, at twice the cost, and two hostile ones would bring it back.
