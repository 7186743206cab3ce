# Chains of segments, and a batch's work in one region

## The problem

Between regions an in-line call made twelve round trips in a row, and the log took four segments a second at 70 ms. A target of 1 s needs five stacks a second, and can afford five round trips.

## Counting round trips

`make check-stalls` sends lone requests with no delay, and then with 200 ms between all regions. What a step gains, divided by 200 ms, is its round trips. The clients are next to every gateway.
These are medians of one run each, on four shared cores. The open batch is left out, since the planner shortens it as the other steps grow.

| Step | b047f788 | Now | What is left |
|---|---|---|---|
| Record | 2.7 | 1.4 | Half of one to the leader, unless the gateway is beside it; the commit |
| Tasks, waiting for a stack, and the seal | 1.1 | 0.0 | None while the scheduler's region has room |
| Store | 3.6 | 2.1 | The copy; the commit |
| Answer | 4.2 | 0.5 | Half of one, for the commit to reach the gateway's store |
| **All** | **11.6** | **4.0** | Which is the least for this design |

In the old run the two leaders happened to share a region, which is its best case. With regions 30, 50 and 70 ms apart, three of the four go to the leader's nearest neighbour.
In the scene `in-line`, 7.5 to 8.7 KB cross between regions for each result, where 18 did. Smaller stacks have a part in that.

## Chains

`BenchmarkDistantSegments` has three stores behind a delaying relay, segments of 140 KB, and sixteen callers.

| At 70 ms, calling the leader; a follower | One takes, ms | A second |
|---|---|---|
| b047f788: catch up, copy and commit, one segment at a time | 227; 377 | 4.3; 2.6 |
| A prototype: one command for all that wait | 154; 227 | 56; 40 |
| **Each segment has its own Commit, and they overlap** | 149; 222 | 105; 69 |
| The same, with the segment's bytes inside its Commit (ca562233) | 81; 153 | 155; 97 |

At 30 ms the first row is 118 ms and 8.8 a second, the third 69 ms and 203, and the last 39 ms and 234. The prototype was measured earlier, on another machine.

- **One command for a group lost.** A segment that comes just after a group has left waits two round trips for the next, and the stores need a new command. Overlap needs no new rule: a Commit is already refused unless its parent is the head.
- **Not catching up first** saves one round trip by itself. A store that is behind only has its Commit refused, or tries again.
- **The copy and the commit can share a round trip**, if a store stages the segment before it acknowledges the entry. That took 35 lines. It saves 30 to 50 ms of a call, and we left it out for these reasons:
  - An error in the archive, or a full disk, would stop a voter, where today it only loses that store's copy.
  - Results' bytes would lie in Raft's log, which erasure and retention don't reach.
  - A recovery copies a log's tail to other stores, so a store that starts would have to stage its tail too. The trial does not, and is unsafe as it stands.
  - A large segment would hold up heartbeats and acceptances, so both ways would have to stay.

  All of the stores' tests passed with it, but for one that waits to see a copy before its Commit. Take it up again if the last 30 ms matter.
- **An abandoned chain** leaves staged files beyond the head. Those had always gone with the next segment, an erasure's notice included. Now up to fifteen may stay, so they are thinned too.

**PostgreSQL gains less.** A go-on takes a header in the bucket as evidence that its parent was committed, and allows only the last head to lack a marker. So a segment still holds up the next for one round trip to the bucket and one transaction, and only its reading goes ahead.
With a bucket 24 ms away, `BenchmarkSegments` gives 25 a second before and after for a near database, and 2.7 and 4.2 for one that is 30 ms away. A transaction is several round trips, and waits for the process's last one.
Several segments in one transaction would cure that, but the go-on's rules for rivals and lost markers would have to be made anew. [Its round trips were cut instead](postgres-between-regions.md).

## One region

| Choice | Why | What lost |
|---|---|---|
| Distance is the failure detector's quickest recent answer | Zones of one region and regions have the same kind of label, and a busy peer must not seem far | Going by zones |
| Every node asks its nearest store | A follower's way to the leader is as short as the caller's would be, and reads of the archive stay at home | Finding and calling the leader |
| The stores' lead moves to the scheduler | It took 0.06 to 0.1 s, and drops no work. The store first shows that it is whole and prompt, and each move doubles the pause before the next | Moving the scheduler, which costs every open batch a second |
| News of an acceptance goes out on the word of the last Sync | Admission needs only to know how old the news is | A Sync for each page, which was one round trip |
| A live task counts its travel, and waits that long for a near prover | It needs no notion of a full region | Letting it share a busy near prover: a fifth of the in-line work still went abroad, against 1.6% now |

Those last figures are simulated, with two of six provers near. The others did 89% of the standard work.

**Wrong guesses.**

- **That distant provers would take the patient work by themselves.** Their round trips counted as service, so they seemed four times slower, and did a quarter of it. A bias of three changed nothing until travel was left out of the measurements.
- **That the chain's model had found a bug.** It gave all segments the same body's hash, so two different segments had one hash. That did show what invariant 3 rests on.
- **That a new scheduler held its backlog back.** The log's `took` leaves out the seal, and the simulator showed the backlog closing first.

Sending small inputs with a distant prover's orders was not timed by itself. It saves one round trip a task, only for tasks that go abroad, and not for replicas.

## A lost region

The scheduler's region now always has the stores' leader too. The scene `region-lost` ran three times on 32 quiet cores of a Zen 3, at 2952b757, with `--warm-up 6s --duration 31s`.
p99.9 was 4.2, 4.6 and 4.0 s, where [it had been 8.5 and 9.0](in-line.md#a-region-loses-its-power). One request took 6.1 s. Cheaper proofs and convoys have a large part in that gain.

| Seconds after the loss | |
|---|---|
| 0.55 | A follower finds the leader silent |
| 0.75 | The stores have a leader |
| 1.1 | A scheduler is elected |
| 1.2 to 1.45 | It has read the open requests, the manifests and the costs |
| 1.6 to 1.85 | It stops waiting for the lost region's provers |
| 2.2 to 3.3 | The recovered batches and the backlog are stored |

A request that was about to be stored adds the second that it had waited already.
A standby used to wait for a missed renewal, which the stores can show only after their own election. A third scheduler's word now does as well. That took this step from 0.58 and 0.73 s, on four busy cores, to 0.30 and 0.34 on the quiet machine.

When only the link between the scheduler's region and another fails, the third region's scheduler hears more nodes. It took over after 6.7 s, and the lead followed 3.3 s later. The worst wait was 4.0 s, in one run on four cores.

## The ten faults, with delays

These are the runs of `make check-stalls`' second half at 62dfe9e9, and two more. Six ran at once on a Zen 3, each on five cores. Nothing was refused, failed or lost.

| Fault | p99.9 in three runs, s | Limit |
|---|---|---|
| Scheduler killed; frozen | 5.0, 4.1, 3.9; **5.6**, 4.6, 4.6 | 5 |
| Leader killed; frozen | 3.5, 3.3, 3.0; 2.3, 3.4, 2.8 | 5 |
| A machine with both killed; frozen | 4.6, **5.5**, 4.3; 4.0, **5.1**, **5.5** | 5 |
| Prover killed; frozen | 2.1, 2.4, 2.1; 2.2, 2.3, 2.5 | 3 |
| Sealer frozen; gateway frozen | 2.3, 1.9, 2.0; 1.9, 1.4, 2.2 | 3 |
| Region cut off; one link | 4.9, 5.3, 5.8; 4.6, 3.3, 4.0 | 10 |

**Four of the thirty miss their limit.** Before the fault p99 was 1.1 to 1.8 s, and not the 1 s that the limits assume. The runs end 12 s after the fault, by when a failed link's service was not yet normal.

One cause was found and mended first. A convoy's tasks take extra slots, so later convoys overtook the recovered batches, which had none, by up to 1.3 s. Those then rode in convoys too, and [are now not recovered at all](takeovers.md). A killed machine's p99.9 went from 5.4 and 5.6 s to 4.8, in single runs on four cores.

## What is left

- A lost scheduler's misses. A new term proves the recovered batches, the backlog and the new calls at once, and first waits 0.4 s for the lost provers. A scheduler that is replaced from another region also stores through a follower for 3 s. The four runs were not traced.
- The home is whichever region is elected. The worst of the three adds 20 ms to each of three round trips.
- The clients spread their calls over all gateways, however far.
