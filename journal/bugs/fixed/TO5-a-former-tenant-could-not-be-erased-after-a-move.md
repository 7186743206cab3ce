# TO5. A former tenant could not be erased after a move

An independent test of the operator's tools found this.

**How it showed.** A revoked tenant's results came along into a new cluster, where `tenant erase` said that it had no token.

**Cause.** An erasure knew tenants only by their tokens, which a move leaves behind.

**Fix.** A name that has outcomes can be erased too, with `--dir` or `--gateway`.

**Test.** `TestATenantThatHasOnlyOutcomesCanBeErased`, in `internal/role/gateway`.

**Cost.** None.
