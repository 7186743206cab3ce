# Dated receipts

**The problem.** A receipt must convince an examiner in ten years, and Poseidon2 may not last so long. The log covers each receipt by SHA-256, but only the operator dated the log, and every signature was Ed25519.

## How a file gets its date

| Option | Verdict |
|---|---|
| Wait for a witness before a result is released | No. A result must take a second, and must not depend on another party's server |
| Store each round's cosignatures, so that any receipt gets its earliest date for ever | Not built. It is a new kind of record in both kinds of storage, in backups and in restores, at 9 MB a day for an ML-DSA witness. One kept checkpoint does the same: `date --checkpoint` |
| Gateways make a cosigned file from the stored outcome | Built, for `GET …/inclusion`. It needs the outcome and the tenant's token |
| **Move a kept file under a later checkpoint** | Built, as `Inclusion.Under`, and the gateways use it too. A consistency proof from the tree that ends with an entry is nearly that entry's path. So it needs no new call, takes an auditor's token, and works after expiry and erasure |

`submit` dates its folder when it ends, with one call for each batch. On a cluster with witnesses that can add up to 5 s to a run.

**A trap.** An ML-DSA cosignature of a checkpoint is also a signature of the subtree that starts at 0, and a witness signs subtrees on request with the time 0. Both libraries that we read verify such a line as a cosignature.
It would have dated a forged receipt to 1970, and passed any `--logged-before`. A time of 0 is now no date.

The library that we had takes ML-DSA already, and from filippo.io/mldsa 1.0.0 on that is Go's own. The verifier for browsers grew from 1.90 to 2.23 MB compressed. The test's witness is litewitness 0.11.0, the first with ML-DSA keys.

## Two mismatches with witnesses

- A witness of the standard's first version answers 409 to another root of the same size. We retried, and then reported "409 Conflict". It is now "another history".
- Any tenant could have each gateway call the witnesses once a second. Tenants now share one round in 5 s. Auditors and admins keep the second, since an audit tries only six times.

## Poseidon2's margin

The papers themselves could not be had. Two projects' public notes quote the formulas of 2026/306 and 2026/1792, and one reproduces the latter's tables.
We evaluated those with x³, 8 outputs and the exponent 2 for linear algebra. Our script gives 2^513 for the basic model of 2026/1792, against their 2^512 for a slightly smaller field.

| Bits of 3^(2·(outputs·full rounds left + partial rounds left)) | Width 16 | Width 24 |
|---|---|---|
| 8 outputs, nothing skipped | 266 | 276 |
| Four full rounds skipped | 165 | 174 |
| And all partial rounds | 101 | 101 |
| 4 outputs, as a challenge has; four full rounds skipped | 114 | gives no challenge |

The formula leaves out the degrees of the skip's own equations, which only add. The third row needs more free inputs than the two techniques can share, as far as we can tell.
So nothing known falls under 100 bits, and the hash stays. If a later format changes it, the cheap cures are to swap the two factors of the external matrix, and to add two full rounds.
