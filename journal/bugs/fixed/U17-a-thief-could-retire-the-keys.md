# Whoever could write to the stores could retire the cluster's keys

**How it showed.** An independent review broke the fix of U5. It wrote the fingerprints of the present keys among the stores' revocations, as a thief with a store's or a gateway's folder could. The gateway was left with no authority, so it would have refused the operator too, and no restart or restore undoes a revocation. The same could be done to a new authority before the old one's retirement.

**Cause.** A retirement was a bare fingerprint, and an authority's is public.

**Fix.** The operator signs each retirement, with a key that goes to no node (`pki/notice.go`). Nodes pass the signed notice on, and ignore any other. The review also found that an answer with `false` for a token undid its revocation in a gateway. The sets now only grow, whatever they are given.

**Test.** `TestOnlyTheOperatorCanRetireAKey` and `TestNoAnswerUndoesARevocation` in `internal/role/gateway`.

**Cost.** `gateway-secrets.json` gains `notice_secret`, `keys.json` gains `notice_key`, and each entry of `retired` has a signature. That key could not be replaced at first, which was [U25](U25-a-stolen-notice-secret-was-good-for-ever.md). It is of use only together with a good certificate of a store, a gateway or the operator, or with the right to write to the database.
