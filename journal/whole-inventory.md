# What a store vouches for

**The problem.** An operator replaces the next disk when the last store says that it is back. In 0.2.0 it said so too soon: without the models and the jobs' inputs ([ST1](bugs/fixed/ST1-a-store-voted-without-the-jobs-inputs.md)), or over files that it had not read ([KN33](bugs/fixed/KN33-redundant-came-before-old-damage-was-read.md)).

| Where to wait, in a pact | Outcome |
|---|---|
| After the voter has started, before it answers | Not built. Work would go on sooner, but that itself tells an operator that the store is back |
| For what the copied state names | Not enough. A job that was accepted just before the crash is in the log, and not yet in the state |
| Before a store becomes a guarantor | Not built. What it lacks from before the pact is also on the store that is away. A store that lags would then make every clean restart wait for the zone |
| **Before the voter starts, for all that the best log names** | Chosen |

A plain wait would let one lost piece stop the cluster for good. So a pact's round does without what no store that answers has, and gives none of it up. A join and `/readyz` do so only if every store has answered.

## The signals

| Signal | Says | Takes |
|---|---|---|
| A store's `/readyz` | It votes, holds all that is committed, and knows of no damage that it could mend | One turn of the scrub |
| `restartable` | Every store that answers is caught up and knows of no damage, and any one can be taken back | The same, and a pact if a zone is away |
| `sound` | The same, of all the stores | The same |
| `redundant` | Each has also read all of its files since it started | A whole lap |

`status --wait` could have waited for `redundant`. Every script for rolling restarts uses it, and would then take hours for each store of a large cluster. A restart takes no disk away, so it does not need the lap.
