# ZA3. A lost, expired segment stopped an audit from outside

An independent test of access and audits found it. KN10's fix caused it.

**How it showed.** The cold bucket lost the first packs after their results had expired. `audit --gateway --from` of a later period then exited 3, and blamed the stores. With `--dir` or `--period-only` it passed.

**Cause.** A gateway named the notice of an expiry only along with an expired segment. If the first could not be read, the audit had no hint, and read from segment 1.

**Fix.** `GET /v1/expiry` names the notice, as the keyring does for `--dir`. The audit asks before it takes its checkpoint, since a hint that was newer than the tree was thrown away too. To pass over unreadable segments instead could cost 30 s for each, and finds no hint if all the expired ones are lost.

**Tests.** `TestAPeriodsAuditNeedsNoSegmentThatHasExpired`, in which a false hint excuses nothing, and `TestAnAuditorIsToldWhereTheLastExpiryIs`.

**Cost.** One more route. Through a gateway of 0.2.0 the audit has no hint, and reads the expired segments too.
