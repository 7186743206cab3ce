# A checker that judges time

The problem: an independent review of 09d26a3 saw the checker print "No promise was broken" for a run in which 306 results were provably late. Outside a calm it forgave any lateness,
any failure at twice the deadline, and any number of 503s and calls with no answer. Most of [the review's bugs](bugs/README.md) also needed a caller, a model or a fault that it lacked.

## Decisions

**Harms explain, and faults don't.** A fault's script spends time in preparing and in checking, so its whole span would excuse too much. Each step now records which node it harmed, from when and until when.

| What happened | Is explained by |
|---|---|
| A request was late | The time in its life in which any node was harmed, with 20 s after each harm, and the checker's own stalls. Harms that overlap count once |
| A request failed | The same, but no harm to a prover counts. Before forty deadlines, it must also have had two deadlines outside the times with no quorum or no prover, as [P3](bugs/fixed/P3-an-outage-failed-the-requests-that-it-held-up.md) has it |
| A call got a 503, or nothing | A harm to that gateway, a store or the bucket, during the call or in the 20 s before it |

The 20 s are an election, a call to the stores that times out, and a client's longest pause. They were fixed before the runs below. Stores that are all slow explain a delay only in their first 20 s, since admission must allow for them.
A flood, a burst or an overload explains nothing. A request's life begins with the submission that was accepted, and those before it are judged as calls.

**The counts are always given, and only `--timed` judges them.** A busy machine makes a sound cluster late. In one of our runs, on a disk that other programs kept busy, the cluster took 77 s after a fault to accept work again. With its files in memory the same schedule took no such time.
So `make test` only counts, and says that time was not judged if anything is unexplained. Every run of `make check` has `--timed`.

**Some faults are played apart.** With two lanes side by side, some harm was an excuse for 97% of a run's time. With `--rest 30s` that was 55 to 71%. Each verdict gives this share, and `make check` has a round with `--rest`.

## The drills

They are played only by name, so the older schedules keep their order. The Makefile has each one's flags.

| Drill | Does |
|---|---|
| `flood-handshakes`, `flood-no-token`, `flood-by-tenant` | Another process keeps 1,500 connections busy at each gateway, from its own address. `--gateway-cores 1` lets it outrun them |
| `burst-past-deaf-scheduler` | Cuts the scheduler off from the stores for 7 s, during a burst of rows that are dear to prove |
| `submit-files` | Runs `sliceproof submit` while the scheduler, the quorum and provers are lost, and compares its results with the gateways' |
| `mix-calls` | Sends `infer`s of several rows, and requests with `commitments`, among the same faults |
| `false-boundaries` | A prover with a good record serves false boundaries of a prepared model that has normalizations |
| `lose-large-provers` | Half of the provers have 560 MiB, and the others are killed in a burst |
| `retire-versions` | Rolls out 24 versions, and restarts the provers |
| `abandon-switch` | Kills `model activate` while a proxy holds its call, switches to another version, and then lets the call arrive |
| `fail-reads`, `fail-syncs` | A store's reads or fsyncs return EIO. It may not exit |
| `crash-beside-slow-disk` | Restarts each store in turn, beside one whose fsyncs take 2.5 s |
| `slow-database`, `stall-bucket` | Commits take about 300 ms. The bucket is cut off from the scheduler, and then paused |
| `kill-commands`, `replace-unheard` | Kills `store replace`, `keys replace` and `model activate`. Replaces a store while others don't hear of it, and then wakes the old machine |

## The known bugs, in 09d26a3

Each row is one run of each build, with the seed 1, on three or four cores. The build with the fixes was c05e74c, and 4167566 for X4.

| Bug | Drill | In 09d26a3 | With the fixes |
|---|---|---|---|
| S1 | `replace-unheard` | 66 violations of promise 2, 5 of promise 3 and 164 of promise 9 | passes |
| S14 | `crash-beside-slow-disk` | No result within the patience of 2 minutes | passes |
| X4 | `slow-database` | 135 late and 153 failed, none explained | passes |
| Z1 | `false-boundaries` | 27 failed, none explained | passes, and the liar is banned |
| C3 | `lose-large-provers` | 2,048 failed, none explained | passes |
| G1 | the three floods | 66 late, 5 503s and 1,026 calls with no answer were unexplained | passes; 731 of 736 accepted, the worst in 10.7 s |
| P1 | `burst-past-deaf-scheduler` | 1,302 late, of which 919 unexplained | passes; 361 accepted, the worst in 31.8 s |

The drills were written from these bugs' reproductions, so this shows that the checker would notice their return, and not that it would have come upon them. **Three were missed at first**, and their drills were changed:

- **Z1.** In two runs the liar was never given a forward pass, so the others are now paused until it has one. In the third its batch was 28 s late, which its presence explained. It now stays until the batch would fail.
  With this model the honest provers of 09d26a3 panic and are rested, where the review saw them banned. So the drill's demand that none is blamed has not been seen to fail.
- **C3.** With layers of 550 the burst's batches fitted the small provers. The layers now have 1,100.
- **P1.** Under a deadline of 40 s, 295 requests were up to 8 s late, which the cut and its recovery explained. The drill now has the default of 90 s, where the room that is granted again is larger.

One demand was wrong: a store with fsyncs of 2.5 s falls behind with its archive, so `crash-beside-slow-disk` waits for every store to vote, and not for redundancy.

With the fixes, every other drill passed once. So did one round of all the faults with `--timed`, on three stores. Two runs with `--rest 30s`, one on each kind of storage, were stopped for want of time after 10 and 8 faults, with nothing unexplained and no last reading.
At 94b4a99 two more such runs, of 12 and 9 other faults, passed, and so did a calm of 100 s. None of these runs found a new bug.
The whole of `make check` has not been run with `--timed`, and nor have its two runs with `--on-time`. The drills that no bug above needed have not been seen to catch one.

## What it still forgives

- Any harm excuses a delay for as long as it lasts, even one that should cost nothing, such as a lost prover or a slow minority. It was a demand for a result that found S14, and the failures that found Z1 and C3.
- Any number of 503s and unanswered calls while a store is harmed. That includes the last reading, for which a minority is stopped. Slow stores are held to 95% of definite answers.
- Any number of 429s, except with `--light`. A 412 is not checked against the switches.
- The floods record no request, and their own answers are not judged. `test/floods` has floods of submissions.
- `watch` knows of no harm, so `--timed` suits it only with no faults.
- Of our clients only `submit` is run. No single object of the bucket is stalled, and no `restore` or `go-on` is killed.
