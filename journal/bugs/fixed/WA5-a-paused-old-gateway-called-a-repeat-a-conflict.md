# WA5. A gateway of 0.2.0 that had paused called a repeat a conflict

An independent test of the fixes to access found this. No release had it.

**How it showed.** One gateway was upgraded while the other was paused for 2 s. A bare request got 202 at the first, and 409 at the second.

**Cause.** A gateway that had never been heard counted as upgraded.

**Fix.** It counts so only after 45 s, or if a marker in the stores says that the upgrade is over ([the design](../../gateway-salts.md)).

**Test.** `TestSaltsWaitOnlyForAGatewayThatMayBeOld`, in `internal/role/gateway/salts`.

**Cost.** One small write when a gateway starts.
