# Where a lost leader's seconds go

## The problem

A lost scheduler still took up to 5.9 s, against a limit of 5, and [the slow runs had not been traced](one-region.md#what-is-left). On real machines at the peak, a region's power cut gave a p99.9 of 10.8 s and refused 1.2% of the calls.

We joined each request's spans with the nodes' logs. Unless a figure says otherwise, it is from a Zen 3 whose host held its threads back for about a seventh of the time, with six stores and regions 30, 50 and 70 ms apart.

## The floor

These are seconds for a region's power cut, from two runs of `region-lost` at 300 calls a second: one before any change, and one with the second change. The two regions that are left are 70 ms apart.

| Step | Floor | Measured | What the floor is |
|---|---|---|---|
| The oldest call has waited already | 0.8 | 0.8 to 1.1 | Its way to the seal |
| The last follower finds the leader silent | 0.5 | 0.6 to 0.7 | The detector's limit, and a tick |
| The stores have a leader | 0.14 | 0.12 to 0.19 | A pre-vote and a vote |
| A scheduler is elected | 0.21 | 0.27 to 0.53 | The leader's first entry, a read and a ballot |
| It has the open requests and the manifests | 0.14 | 0.46 to 0.60 | Two reads |
| The backlog is proved, sealed and stored | 0.7 | 1.2 to 1.3 | One convoy, and two round trips |
| The answer | 0.1 | 0.1 to 0.2 | |
| **All** | **2.6** | **3.8 and 4.0** | |

The fault's own instant is known only to a tenth of a second, so the rows don't add up exactly.

## Four changes

| Change | By itself |
|---|---|
| **A follower backs only the best contender** | Six stores split their votes in 17 of 200 simulated elections, and the slowest took 1.86 s. Now none of 1,000 do, and the slowest takes 0.85 |
| **In-line batches are not recorded** | On five threads, a lost scheduler's p99.9 fell from 5.8 s (3.9 to 7.7, eight runs) to 5.0 (4.1 to 6.8, ten runs). On 32 threads nothing shows: 3.8 s before and 4.0 after |
| **A store keeps a call through an election** | The slowest acceptance across a paused leader took 0.98 to 1.08 s, against 1.04 to 1.12, in four runs each on a Zen 5. Three of the four moved a tenth fewer bytes |
| **A new term's first seals stay in its region** | Not timed. The slowest call of four traces had a seal of 0.55 to 0.8 s, where a near one takes 0.15 |

**Split votes** are new with six stores. When one store dies, a leader needs four votes of five, so two candidates are enough to fail. The follower beside the dead leader has the longest log, and the others granted both its pre-vote and the lowest member's.
Raft's own time-out then cost a second. A lost region never showed this, since all four that are left must agree.

**Recovered in-line batches** were small, and two or three to a version. A new term paid for their stacks and seals beside the backlog's. They now fall back into the queue, which also deletes the convoys of recovered batches, and takes about fifty entries a second out of Raft's log at a peak.
The price is that the oldest calls ride in a large batch. At 1,200 calls a second, p99.9 was 4.4 and 6.2 s before the second and third changes, and 5.1 and 6.3 after. The host was too noisy to tell those apart.

A term also reads the provers' speeds beside its listing, and a client that has left its near store tries it again at once. Neither was timed by itself.

## Wrong guesses

- **That small convoys overtaking the backlog were the cause.** They do overtake it, but the cause is a lack of processors. On five threads p99 was 1.4 to 3.5 s before any fault, and a stack took up to 2 s. On eight it was 1.0 to 2.0.
- **That calls going round the stores made the scheduler's election slow.** On the real machines the stores had a leader after 0.65 s, and the scheduler was elected after 3.0. But keeping the calls left that step at 0.7 to 0.9 s for 1,200 calls a second, against 0.5 to 0.7.
  The likelier cause is that the ballot waits behind the backlog of acceptances, on a stream between two followers that has carried nothing until then.

## The drills

`make check-stalls` ran once with all four changes, on five cores of a Zen 5 whose other cores were crowded. **Every fault met its limit**, and nothing was refused, failed or lost. These are p99.9 in seconds.

| Lost | Three regions, six stores | One site, three stores | Limit |
|---|---|---|---|
| Scheduler killed; frozen | 3.7; 3.3 | 1.4; 1.6 | 5 |
| Leader killed; frozen | 2.8; 2.5 | 1.4; 1.3 | 5 |
| A machine with both killed; frozen | 4.4; 3.9 | 2.2; 1.8 | 5 |
| Prover killed; frozen | 2.3; 1.7 | 1.2; 1.4 | 3 |
| Sealer frozen; gateway frozen | 1.7; 2.4 | 1.4; 1.1 | 3 |

Between regions p99 was 1.0 to 1.4 s before the fault. After the killed prover and the frozen gateway it was not back within 1.5 times that by the run's end, 12 s later. A lone call makes 4.1 round trips with six stores, as with three.

On the Zen 3, these are p99.9 in seconds, in one run each, with the second and third changes. The small drills had eight threads each, and four ran at once. Nothing was refused, failed or lost.

| Lost | Six stores | Three stores | Limit |
|---|---|---|---|
| Scheduler killed; frozen | 3.9; 4.6 | 4.1; 3.4 | 5 |
| Leader killed; frozen | 2.4; 3.0 | 2.8; 2.6 | 5 |
| A machine with both killed; frozen | **5.03**; 4.8 | 3.4; 3.7 | 5 |
| Prover killed; frozen | 2.4; 2.2 | | 3 |
| Sealer frozen; gateway frozen | 1.7; 1.9 | | 3 |
| A region cut off; one link, on 32 threads | 3.8; 2.9 | | 10 |

The miss had no leader until 1.3 s after the last follower's suspicion, which led us to the split votes. Service was normal 1.8 s after the cut, and 12.8 s after the link's failure.
**On five of those threads, before any change, nine of the ten faults missed their limits** in at least one run, at up to 7.7 s.

**The hour of noise** ran whole at 8c93d64a, on two cores of a Zen 5, with three stores and up to 11 spinning processes and 4 writers. No leader or prover was suspected, and there was no election.
Its disk was a file system on a file in memory, where the writers raised an fsync from 1 ms to 14, and to 180 at worst. The detector has not changed since.

## Six stores and three

With no fault, at 300 calls a second, p99 was 0.95 s with six and 1.13 with three, in one run each. Recording took 75 and 87 ms, and storing 85 and 81. The two runs elected different regions, which counts for more than the number of stores.
So we found nothing to remove. Six wait for the slowest of four disks where three wait for two, which is the 10 ms [that were measured before](even-clusters.md#the-price). 20 KB crossed between regions for each result with six, and 17.5 with three.

## At the peak, on real machines

**The limit of 10 s is still missed there.** With the first three changes, on Zen 4 machines, p99.9 was 14 s. The stores had a leader after 0.8 s, the scheduler was elected after 2.7, and its listing of 73,000 open requests took 4.6 s more.
Meanwhile the scheduler's host took 40% and then 63% of its processors, and the system up to 19%, where the program itself had 2%. That fits an idle machine which touches fresh memory, and a listing copies each input about four times. The stores were mostly idle.

## What is left

- Raft's heartbeats and reads share one stream with its entries. At the real peak a follower found the new leader silent, 0.7 s after its election. A second stream would let a read pass the backlog, but a follower that is being probed would then be sent its entries again at each heartbeat.
- A new term lists every open request, with its input, before it proves any. That took 1.2 s for 26,000, and 4.6 for 73,000. It could list the live requests first, or a standby could follow them all the time.
- Once the stores take over 0.25 s to answer, a gateway keeps only two groups of 256 requests in flight. Two gateways then accept at most 4,100 a second, which is less than a peak's lone requests. That may be why calls were refused, and was not measured.
- A new term's first tasks take 0.2 to 0.5 s longer than usual. Its provers may never have proved the in-line classes, and some tasks go abroad.
- A scheduler that is killed refuses connections at once, and its standby still waits for the detector's limit.
