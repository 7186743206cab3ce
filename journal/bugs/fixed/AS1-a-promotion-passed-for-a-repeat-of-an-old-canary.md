# AS1. A promotion passed for a repeat of a canary of 0.2.0

A review of the fix of [VA2](VA2-a-retried-switch-was-made-twice-during-an-upgrade.md) found this. No release had it.

**How it showed.** A gateway of 0.2.0 made a canary with a caller's own nonce. A promotion with that nonce and the same `after` then got 200 from an upgraded gateway, and was not made.

**Cause.** Before it answered 409, the gateway asked the stores whether they knew the bare nonce. Release 0.2.0 stored only the name and the version with that.

**Fix.** The gateway also reads, in the log, which switch followed `after`. The call is a repeat only if that one had its version and tenants, and, while it is in force, its target latency.

**Test.** `TestASwitchIsNoRepeatOfAnotherThatRelease020MadeWithItsNonce`, in `internal/role/gateway`.

**Cost.** Such a repeat reads the headings of the last 16,384 segments. One that comes later than that gets 409.
