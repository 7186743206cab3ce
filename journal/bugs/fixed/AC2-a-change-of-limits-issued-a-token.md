# AC2. A change of limits issued a token that never expired

An independent test of access found this.

**How it showed.** A tenant's first token was rotated to one of 90 days. `tenant add --rate 50 --dir` then printed a new secret with no expiry.

**Cause.** `--dir` and `--gateway` each decided the change, and the first counted only tokens that a folder had issued. Both also replaced a token that had merely expired.

**Fix.** `grant.Ledger` decides each addition and revocation, and both ways only carry it out. A change of limits issues a token only if all of the tenant's are revoked.

**Test.** `TestAChangeOfLimitsIssuesNoToken`, in `internal/admin/access`.

**Cost.** A tenant whose tokens have all expired gets another from `token add`, or from `tenant add` with no limits.
