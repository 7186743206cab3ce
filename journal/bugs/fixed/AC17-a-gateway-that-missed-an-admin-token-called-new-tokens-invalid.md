# AC17. A gateway that missed an admin's token called new tokens invalid

An independent test of access found this.

**How it showed.** It answered 401 to an auditor's token that the new admin's token had added.

**Cause.** It could not tell a retired admin's token from one that it had yet to get.

**Fix.** A token's record names the last change of keys of its time. A gateway that lacks that change, and can't vouch for the token, answers 503.

**Test.** `TestAGatewayThatMissedAnAdminsTokenCallsNoNewTokenInvalid`, in `internal/role/gateway`.

**Cost.** After a lost folder, a token that has ended may get 503 in place of 401, until it is revoked.
