# Q2. An erased tenant could get a token, and read a result

**How it showed.** In `test/promises/commands.py`, `token add` for a tenant succeeded just after `tenant erase` had exited 0. A token that was added through a gateway while the erasure waited for an open request outlived it, and read that result at both gateways.

**Cause.** A gateway asked its own copy of the ring, which may be ten seconds old. And the erasure kept new tokens out by the folder's lock, which a gateway does not take.

**Fix.** A gateway reads the stored ring before it issues a tenant's token, and the erasure revokes again once the key is gone, which takes 1.3 s more.
A call that still meets an erased key now gets 401, where it got 503 for ever. That happens in a new cluster which has given the name a token, and then taken a backup.

**Tests.** `TestATenantThatHasJustBeenErasedGetsNoToken`, and `commands.py access` for the token that is added meanwhile.
