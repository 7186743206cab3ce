# EA2. A move readmitted a tenant whose tokens had expired

An independent test of access left this as a lead, and a later one showed it as DO4.

**How it showed.** `init --from` gave such a tenant a token that never expires. An expired token also saved the new one of a tenant whose other tokens were revoked before the restore.

**Cause.** Both asked only whether a token was revoked.

**Fix.** An expired token does not count. The restore judges that by the backup's time, so that a later restore of the same backup ends no more.

**Test.** `TestAnExpiredTokenEarnsNoNewOneInAMove`.

**Cost.** Such a tenant needs `tenant add` in the new cluster.
