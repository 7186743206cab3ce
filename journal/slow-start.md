# The peak's slow start, and what the quiet versions cost

**The problem.** [On 192 cores](three-sites.md) the 60M model's live p99 was 7.2, 6.3, 4.6 and 5.1 s in the peak's first four ten seconds, where the aim is 4. The average hour on 32 cores gave it 2.6 and 4.6 s.

## What that run's log showed

| The 60M model's live batches of 512 | From closing to their stack's proof | The mean size of a batch's stack, over all versions |
|---|---|---|
| In the first 40 s | 2.2 s | 36 units |
| Later, beside at most 10,000 rows of its large batches | 1.4 s | 26 |
| Later, beside more | 1.7 s, and up to 2.9 | 26 |

Three fifths of all batches had at most four requests. Our guess had been cold keys, and they are one cause. There were three more.

- **The headway followed a 30 s average of finished work.** So for half a minute nearly every stack was of the largest size.
- **The quiet versions took half of the stacks' units, for 1.35% of the requests.** They gave way only if the provers were short of time. And the forecast thought that a member with more units waits less, so one request was often cut into seven slices.
- **A live task on eight cores shared them with one bulk task.**

## Each change

All of this is simulated, with the real classes and predicted costs of 200 generated versions. The speed was chosen so that the old planner's waits in the average hour matched the real ones. A slow task has an exponential tail.
Costs are those of provers and sealers, and only their ratios mean anything. Each row adds to the one above, and is the mean of two to eight seeds. Differences of under 5%, or of 0.3 s in p99, are noise.

| The average hour, on 3 provers of 9 cores | The 60M model: median, p99 | The other busy ones | Cost | Stacks in all |
|---|---|---|---|---|
| Before | 2.68, 4.0 | 2.16, 3.4 | 1 | 219 |
| No dearer cut to save under 0.1 s | 2.74, 4.5 | 2.18, 3.6 | 0.92 | 217 |
| Many quiet versions give way even on idle provers | 2.70, 4.2 | 2.17, 3.5 | 0.91 | 213 |
| A batch of under 16 may stay open for half of its wait | 2.53, 4.1 | 2.13, 3.8 | 0.87 | 211 |
| The batches of an idle cluster close together | 2.53, 4.1 | 2.13, 3.8 | 0.87 | 181 |
| A batch with half a headway's requests waits for no company | 1.93, 3.1 | 1.94, 3.5 | 0.84 | 232 |
| A headway of 0.65 s in place of 0.6, for the bytes; and other work is no reason to choose a larger class | 2.14, 3.3 | 2.08, 3.7 | 0.96 | 199 |
| **A version that is on time allows for a slow task or a stall, and not both** | 1.98, 3.1 | 2.04, 3.6 | 0.84 | 205 |

The second and third rows had a slightly different simulator, and a change to the meter that was later dropped. The quiet versions' median goes from 1.8 s to 5.1, and their p99 to 7.
They could wait longer, for an estimated 3% of the cost, but a request would then wait past the target beside an idle prover.

When a load ended, each quiet version's last batch had left in a stack of its own. That made a sixth of a short run's stacks, which we had taken for the price of idle cores.

| On 21 provers of 8 cores | The 60M model: median, p99 | Its p99 in the first three tens of seconds | The other busy ones | Cost |
|---|---|---|---|---|
| The peak, before | 2.41, 4.3 | 4.0, 4.6, 3.8 | 1.95, 3.3 | 1 |
| Now, with keys that are hashed once for the cluster | 2.13, 3.3 | 2.9, 3.0, 3.0 | 1.43, 3.2 | 0.84 |
| Losing a site's provers, before | 2.83, 4.6 | | 2.09, 3.6 | 1 |
| With a headway that follows the last 5 s, and most of the rows above | 1.89, 3.3 | | 1.78, 3.5 | 0.88 |
| And a large live task pauses both others | 1.75, 3.3 | | 1.73, 3.4 | 0.87 |
| Now, when the single margin has made the batches larger | 2.11, 3.6 | | 1.42, 3.1 | 0.83 |

The simulator never showed all of the real start, so only a real run can say that it is gone. On provers of 0.7 of that speed the average hour went from 3.2 and 5.7 s to 2.6 and 4.6, and **cost 4% more**: the pacer lets fixed costs take half of the provers' time, and spends what is saved.
A real quarter of the average hour on 8 crowded cores is such a case. One run of each gave 3.6 and 6.6 s before, 3.4 and 6.5 after, and 0.040 and 0.041 core-seconds.

## One model at 400 a second

Under 2% of the rows are padding, and nearly every batch has the coarsest cut. Without stalls, p99 is the same to 0.1 s, here and in the average hour. So neither the cuts nor the wait before a copy is the waste.
It is the size: 256 rows cost 1.5 times as much each as 512. The single margin takes off 8%, with a p99 of 4.5 s.

At two thirds of that speed, as with AVX2, it takes off nothing, and bursts give a p99 of about 10 s. A target of 10 s there costs a third less, with a median of 5.5 s in place of 3.5. We kept to the target that was asked for.

## What was not kept

| Tried | Result |
|---|---|
| Short tasks count for less in a prover's speed, or for nothing | After 200 trials, equal provers were thought to differ eightfold. Both changes made that worse. Under load it mends itself |
| A slice prefers a prover that has used its key | No gain, once keys are hashed once |
| A live batch takes a burst's few overflowing requests | 5% cheaper at two thirds of the speed, and no quicker |
| The single margin for every version | Three tests of cold or overloaded clusters failed, one with late results. Other seeds of two of them failed no more often than before. But a cluster that is late has shown that its forecasts need the margin |
| Only a batch with a whole headway's requests leaves at once | The 60M model's are just too small for that |
| Store groups of 80 ms in place of 200 | Not run. By [the earlier figures](storage.md) it saves 0.06 s, and adds over 1% to the average hour's cost |
