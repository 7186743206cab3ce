# SA20. Wide segments overfilled the stores

We found this by running nodes under a kernel's limit of 2 GiB of data. A test client sent three stores two segments of 192 MiB at once, as a scheduler could for wide outputs. Two of them ran out of memory.

**Cause.** A store takes about eight times a segment's size while it saves it, and the scheduler stored all its sealed stacks at once.

**Fix.** A stack has at most 72 MiB, and so have the outputs of the large segments that are being stored. With one such segment at a time, the fullest store had 925 MiB. No scene with real proofs reached that size.

**Test.** `TestWideSegmentsAreStoredOneAtATime`.

**Cost.** The widest batches share fewer seals, and are stored in turn.

These scenes found nothing. Each ended with a restart of the three nodes. The figures are the most MiB that were resident, and the largest live heap.

| | Scheduler | Store | Gateway |
|---|---|---|---|
| 733 lone images of 600 KB, and 70 jobs of them, under the limit | 1,639 and 492 | 1,181 and 572 | 514 and 128 |
| 64,000 lines of 16,000 outputs, with the sealer paused for a minute, under the limit | 620 and 168 | 239 and 93 | 159 and 29 |
| 30,000 jobs in nine minutes, of which about 5,000 were open at once, with no limit | 455 and 101 | 550 and 206 | 455 and 100 |
