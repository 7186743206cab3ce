# `tenant add` and `tenant revoke` confirmed what was not so

**How it showed.** In an old copy of the folder, `tenant add --rate` printed a revoked token as the tenant's. `tenant revoke` there took the gateways' refusal of that old token to show that they had heard of the new revocation. Where someone had set limits with the highest serial number, `tenant add` exited 0 though the stores kept those.

**Cause.** The commands believed `cluster.json`, and did not read the stores' answer.

**Fix.** `tenant add` issues a new token in place of a revoked one, refuses one that the stores have never heard of, and checks that its limits took. `tenant revoke` counts a gateway as having heard only by a token that worked until then, and its last line says when some have not. It still exits 0 then, since the revocation is durable. An independent review found the same untruth behind a load balancer (U22).

**Test.** `TestAnOldCopyHandsOutNoRevokedToken` and `TestLimitsThatDidNotTakeAreNotConfirmed` in `internal/admin/access`.

**Cost.** `tenant add` makes one more call to the stores.
