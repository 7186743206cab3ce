# WA4. No salts were added after a gateway of 0.2.0 had stopped

An independent test of the fixes to access found this. No release had it.

**How it showed.** The last old gateway was stopped for good. A minute later, new receipts still confirmed a guess.

**Cause.** The others believed its last answer without end.

**Fix.** They believe it for 45 s ([the design](../../gateway-salts.md)).

**Test.** `TestSaltsWaitOnlyForAGatewayThatMayBeOld`, in `internal/role/gateway/salts`.

**Cost.** If it comes back after that without an upgrade, it answers 409 to a salted request's repeat.
