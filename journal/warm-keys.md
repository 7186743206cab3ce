# Cold keys that don't show

## The problem

After a restart the 60M model's p99 was 5 to 12 s, and up to 4% of its requests were refused. These are core-seconds in a fresh process, on a busy Zen 5, for 128 rows in two slices:

| | |
|---|---|
| Decoding the model | 0.24 |
| Compiling its step functions | 1.7 |
| Hashing one cut's keys, for each of its two lowerings | 2.9 |
| A first batch, once those are done | 3.5 |
| A batch with whole keys | 2.7 |
| The fourth batch, which makes them whole | 5.2 |

So nearly all of the harm is in the slices' keys. The model has four cuts, and so 23 core-seconds of them. A prover did hash ahead, for up to 6 s, but:

- it stopped at its first task, so a busy fleet took every rollout cold, and never went on;
- it left out the keys of the finer cuts, and every small version;
- the planner expected each prover's first slice under a key to hash it, and refused work to keep time for that;
- a new scheduler had no [memos](shared-memos.md), so the next new prover hashed everything again.

## The design

A prover hashes one key at a time, whenever no urgent task is computing. It offers a large version when its large keys are done, or after 6 s, and then goes on. Its offer says which versions are warm. The planner keeps no time for a warm prover's keys,
so a cold prover looks slower and gets live work last. Provers send a new scheduler the memos that it lacks. A sealer prepares its small kinds before it offers itself, for at most 2 s. A gateway's first verification took 5 ms, as its later ones did.

| Option | Verdict |
|---|---|
| Only warm provers are eligible, and an activation waits for half of them | It needs a second rule for a fleet that is all cold, and a third for liars. The prover's own bound needs neither |
| Memos on the provers' disks | It would help only when everything restarts at once, and a retired model's memos would have to be found and deleted |
| Proving a made-up batch of each class | It would also warm the joins, whose first proof takes about 0.1 core-seconds more. There are 60 classes |

## Measured

**The runs that we could make show no gain, and a whole cluster's restart still shows.** They had two provers of two cores, which shared four overloaded cores with every other node. Each cell is one run of the 60M model.

| | Before | After |
|---|---|---|
| Every node starts cold under 20 requests a second: p99 in the first 12 s | 7.9, 8.6 s | 8.2, 8.3 s |
| p99 in the last 12 s of 30 | 6.2, 5.2 s | 5.8, 5.2 s |
| Refused, of 607, all in the first 6 s | 68, 70 | 76, 65 |
| The scheduler and then one prover restart under 10 a second: p99, with none refused | 4.5 s | 4.2 s |
| That prover offers the model after | 2.5 s | 2.5 s |

In the first three rows the provers needed all of their 6 s, and 1 s to load, so requests waited for them or were refused. Only more cores, or memos that outlast a restart, can shorten that.
A rollout on a busy fleet, which is what changed most, was not timed.

**What is left.** The batch that makes a cut's keys whole takes 2 core-seconds more, once on each prover and again after 10 quiet seconds. A key that is being hashed can't pause, so an urgent task may share the cores with it for up to 0.4 s.

## A second look

These are from 32 threads of a Zen 3, where every node of the scene `in-line` starts on the folders of an earlier run. Each figure is one run.

| Cause | Cure | Before | After |
|---|---|---|---|
| Each prover hashed the wiring of each class's last join in its first stack with that class. With six provers and six versions that was 14% of the stacks' time in the first minute | A prover hashes them ahead, with the ends' keys, for the classes of one slice and up to two units | p99 in the first 6 s, at 300 a second: 1.39 s, on 16 threads | 1.00 and 1.03 s, on 32 |
| A restarted prover's speed was forgotten. So the cluster proved trials of 1,024 rows before and beside the first requests, and the pacer took it for smaller than it was | A prover with as many cores keeps its speed, as a guess that its next tasks correct | On 8 threads: 7.3 s | 2.9 s, with the [other changes](price-of-time.md) |
| The 60M model was offered only once the large keys of all four cuts were hashed, and was refused until then | It is offered after those of its coarsest cut | 215 refused at 75 a second | 11 |

**A restart of one prover does not show.** With two restarted in 20 s, in-line calls had a p99 of 0.95 s and the 60M model 2.25 s, and none was refused.

**A start of the whole cluster still shows.** In its first 8 s the 60M model's p99 is 6.6 s, and that of in-line calls beside it 1.25 s. Its slowest requests spent 1.5 s being sent and 1.5 s being recorded. That was not traced.
At 2,400 a second the first 6 s have a p99 of 1.4 to 2.0 s.
