# AC10. A JWT with two audiences got 401

An independent test of access found this.

**How it showed.** Its first audience's token was revoked or expired, and the second's worked.

**Cause.** A verified JWT was remembered with the audiences that were expected then, and the first entry was taken though it had ended.

**Fix.** The first entry that works is taken. A JWT with several audiences is verified again once the tokens have changed. Remembering all its audiences would have let each take 16 KB.

**Test.** `TestATokenWorksWhileAnyOfItsAudiencesDoes`, in `internal/role/gateway/issuers`.

**Cost.** One more check of such a JWT after each change of the tokens.
