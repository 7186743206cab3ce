# AC12. A promotion with its canary's nonce was not made

An independent test of access found this.

**How it showed.** A script used a release's name as the nonce of a canary and of its promotion. The second call got 200, and the other tenants kept the old version.

**Cause.** A repeat was told by the name, the version and the nonce alone. A wider canary, another target latency, and going forward after a rollback were taken for repeats too.

**Fix.** The gateway adds a hash of the whole body to the nonce, with `after`. So a call is a repeat only if it asks for all the same.

**Test.** `TestSwitchesThatShareANonceAreEachMade`, in `internal/role/gateway`.

**Cost.** Its first form caused [VA2](VA2-a-retried-switch-was-made-twice-during-an-upgrade.md).
