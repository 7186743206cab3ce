# WA6. A move readmitted a revoked tenant

An independent test of the fixes to access found this.

**How it showed.** A tenant was revoked in the old cluster after `init --from`. After the restore, its token for the new cluster worked.

**Cause.** Only `init` asked which tenants were revoked.

**Fix.** The restore asks again, and revokes their new tokens.

**Test.** `TestATenantThatIsRevokedDuringAMoveLosesItsNewToken`, in `internal/admin/access`.

**Cost.** None.
