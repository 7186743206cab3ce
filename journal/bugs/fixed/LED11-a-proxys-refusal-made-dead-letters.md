# LED11. A proxy's 400 made sound claims dead letters

**Found by** an independent test of the leads that other tests of 0.3.0 had left.

**How it showed.** For ten seconds a proxy refused every call with a body. All 40 claims became dead letters.

**Cause.** The relay went by the status alone.

**Fix.** `client.Error.ByProxy` says whose refusal it is. A proxy's stops the relay, with the offsets unmoved.

**Test.** `TestEachFaultIsLaidOnItsOwner/AProxyBlamesNoClaim`, with 400, 409 and 413. The old relay never exits there, so we ended that run.

**Cost.** A proxy that refuses one large claim stops the relay until its limit is raised.
