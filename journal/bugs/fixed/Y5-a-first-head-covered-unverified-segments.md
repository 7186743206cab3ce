# Y5. A first audit's head covered segments that nobody had verified

**How it showed.** The operator dated a result of an unapproved model the day before the regulator's first period. That audit passed and printed a head, and every later audit passed with that head.

**Cause.** With no head, only the period's segments were verified, but the head covered the whole log.

**Fix.** An audit with no head verifies every segment, and says how many outcomes are dated before its period. So a head covers only what was verified. An outcome that is dated before its own acceptance is not made a problem, because honest clocks can be set back between the two.

**Test.** `TestAFirstAuditVerifiesAllThatItsHeadCovers` in `internal/tool/audit`. Two tests had expected a first audit to pass over earlier segments. They now give it a head, and `TestUsers/AuditTheArchive` demands that it fails without one.

**Cost.** A first audit takes as long as the whole log does, and needs every version that was ever approved.
