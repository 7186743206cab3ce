# What a slice costs before its first request

## The problem

Two slices of the 60M model took 2.7 core-seconds for 64 rows, and 4.3 for 256. So 2.2 were fixed, and a live batch paid mostly that. The two keys have 140 million elements with their padding: the weights, and 37 million entries of step tables.

| Part, at 64 rows | Share | Roofline, core-seconds (estimated) |
|---|---|---|
| The sum-check over the channels, which made every table and histogram as extension elements | 22% | 0.02, to read the tables twice |
| Laying the key out, and encoding its queried parts again | 9% | none, if it is kept |
| Four passes over the key to open it, and one over the weights to bind them | 12% | 0.17 at 15 GB/s. The products alone would take 0.04 |
| Hashing: the witness, links, later oracles and the key's queried subtrees | 15% | near its own; only fewer hashes would help |
| Finding the inputs' runs | 5% | 0.02 |
| Lookups, the forward pass and the rest | 37% | mostly [the rows'](rows.md) |

So the fixed part's roofline is about 0.2 beside its hashing, and memory sets it. We are still several times that.

## How it was measured

The machine was a Zen 5 with a load of 100 to 300 on 32 cores, and runs that followed one another differed by 15%. That hid all but the first gain. For the others, two processes stayed alive on the same four cores, and took turns batch by batch.
Each figure is the median ratio of processor time, over 5 pairs of batches for the 60M model and 15 for the others. All three runs are given. Every pair of processes made the same bytes.
The small models are those of `synth.Exchange(12, 1)`, at 16 rows: number 1 is trees, and 2 and 3 are perceptrons. All have two slices. These runs were made before twins, which change the same sum-check.

## What each change gains

| Change | 60M, 64 rows | 60M, 256 rows | Trees | Perceptron | Taken |
|---|---|---|---|---|---|
| First rounds from a small matrix (`slice/gram.go`), on slices. Whole runs in turn | 0.90, 0.88, 0.74 | 0.93, 0.92, 0.94 | 0.74, 0.95, 0.75 | 0.88, 0.93, 0.89 | yes |
| Slices' keys kept, on slices | 0.88, 0.90, 0.92 | 0.94, 0.98, 0.97 | 0.90, 1.07, 1.02 | 0.95, 0.98, 0.95 | yes |
| Circuits kept, on the join | 0.97, 0.93, 0.92 | | 0.80, 0.84, 0.86 † | 0.90, 0.90, 0.90 † | yes |
| Weights multiplied in 16 bits, against the next line, with keys kept † | 0.93, 0.97, 0.96 | | | | no |
| The opening's inner products in tiles of rows | 1.03, 1.00, 1.03 | | | | no |

† With what was kept on the Go heap, where these two models' slices gained more: about a fifth. That was not explained, and they were not timed again with their joins. Those joins are of perceptron 2, and the other figures of perceptron 3. Circuits kept gain the ends and the root about 3%, which is within the noise.

- **16 bits** needs the tiles, so it nets 2 to 3% of the slices, and under 2% of a batch. Only half of the key is weights. It takes two kernels that only AVX-512 has, and a second kind of column all through `whir`.
- **Finding a step from its value**, with no search and no table of guesses, took the placer from 6.9% of the slices to 5.8% at 64 rows, and from 5.4% to 6.8% at 256, in one profile each. It waits for memory either way.
- **Keeping lowered programs** could save at most the 1.5% that lowering has in the profile, and was not built.

## What is kept, and where

The rule for making a key whole has [since become stricter](shared-memos.md#memory).

One cache (`proof/kept.go`) has the last 512 keys. Each has its memo, as before. A key is also kept whole from its second proof within three minutes, if it fits in the free room: a slice's columns and codewords, or a circuit with its wiring.
The 60M model's two take 1.6 GiB, for a tenth of their slices. That is a poor price, so they get only memory that is spare.

- **The room** is what the prover's aim leaves of its tasks, versions and boundaries, and at most a quarter of its budget. Keys are dropped before a task or a version takes its memory, with their version, and after three idle minutes.
  The room is the least of the last three to six minutes, or small tasks would build what large ones then drop.
- **A key never displaces a busy one.** A cut's slices come in a cycle, so with plain LRU and too little room every use would miss, and pay for a whole encoding. That is one reason for not using `internal/base/cache`. The other is that it can't tell when a value's last user is done.
- **The tree is not kept**, and the queried subtrees are hashed again, for about 1% of a slice. Hashing a key takes three times as long as its proof, and the memo is all that warming leaves. So making a key whole only encodes it.
- **Memos don't give way.** With no room the prover works as it did.

**A wrong guess: the heap.** It needs no count of holders, so keys were kept there first, and gained the 60M model nothing: 0.99, 1.00 and 0.98. With `GOGC=25` they gained 7 to 11%.
The likely cause is that 1.6 GiB more of live heap lets as much more garbage pile up, all in fresh small pages. Now each key has an arena of just its size.

A cluster with one prover of four cores served the 60M model, in two slices only, at 8 requests a second for 25 s:

| Budget, MiB | Peak | Keys kept | Verified of 215 |
|---|---|---|---|
| 8,192 | 3,975 | 1,914 | 215 |
| 4,096 | 2,120 | 310 | 215 |
| 3,072 | 1,995 | 0 | 215 |
| 2,048 | 858 | 0 | all refused, since neither slice fits in its share for tasks |

`GOMEMLIMIT` used to turn a prover's own bound off, and the arenas then passed it. It is now the budget of the whole process.

## What remains

- No prover has been run with 200 versions, with two large ones, or near its limit with keys kept. Tests bound the cache and the room's arithmetic.
- A task's predicted memory includes its key even when that is kept, so a prover of 4 GiB keeps less than it could.
- `prove`, the sealers and the members of stacks keep nothing whole.
- The opening reads the key four times, and a third of the key is padding.
- Nothing was timed with AVX2 alone.
