# One keyring for each history

**The problem.** Version 0.2.0 named a keyring by its serial, and a segment by its hash. A restore makes both ambiguous. Two keyrings then have one ancestor, and the higher serial may lack a key that the lower has ([OP1](bugs/fixed/OP1-a-returning-store-brought-back-an-undone-keyring.md)).
One hash stands for a whole segment and for one that the undone history had emptied ([OP4](bugs/fixed/OP4-a-returning-store-kept-emptied-segments.md)). In both, results were lost while every check passed.

## The keyring

| Option | Outcome |
|---|---|
| Put the incarnation, or the parent's hash, in the record | Not built. The record's clear fields are part of its wrapping key, which no store has, and nodes of 0.2.0 drop fields that they don't know |
| A store drops its copy whenever it enters an incarnation | Not enough. In a go-on, the only store with the latest keyring may not be chosen, and its segments would be kept without their key |
| **The round carries the latest keyring of the stores that count, and all others drop theirs** | Chosen. It changes no stored format |

We meant to give the state that keyring before the incarnation's first command. But a state that a gateway has stopped takes no keyring until that command has cleared the stop. So it comes after, and before any store answers.

A read with no quorum can't be made safe by asking a majority: an old disk and a store that lags are one. So whatever must not miss an erasure needs a quorum.

## The segments

`store.Deleted` gives the least disposal that explains a copy. The copy is too thin if the keyring's does not cover that.

| Option for a copy that is too thin | Outcome |
|---|---|
| Treat it as damaged | Not built. It hides the other tenants' rows, and a join never ends if no store has more |
| Let no ID count as free while the index has one | Not built. A backup of 0.2.0 that overlapped an expiry would give a cluster that accepts nothing |
| Mend it in the background alone | Not enough. The store would vote meanwhile, with those IDs free |
| **Set it aside on entering an incarnation, and mend in the background what is met later** | Chosen |

A keyring that lags makes a right copy look too thin. We expected to need a quorum for each verdict. A store needs none: it keeps what the copy lacks, and forgets that once its keyring covers it. A backup and `fsck` read the keyring after the segments.

`restore` still takes a backup that is too thin, since the rest of it may be the last copy.
