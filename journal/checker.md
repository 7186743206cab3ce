# The checker, and the figures under faults

Most of the bugs and figures on this page are from the stores on etcd, which have since been [replaced](state-machine.md). [Widening the checker](wider-checker.md) has the later work.
The checker did not yet [judge time under faults](strict-checker.md), so "no promise was broken" on this page says nothing of promise 5 outside a calm.

The problem: every test of a package shares its author's idea of what can go wrong. So the promises were listed apart
from the code ([docs/reference/promises.md](../docs/reference/promises.md)), and someone who had written none of the system wrote a checker
from that list. It sees only what a client and an operator see.

## Decisions

**Record facts, and judge afterwards.** Clients assert nothing. The judge is a pure function of the history, so it is
tested on stories of a few lines, and a saved run can be judged again. It knows nothing of the faults: no fault excuses an answer.

**Two small models, not one.** One Porcupine model of all IDs and the active version can't be split by key, and an outage
leaves thousands of open-ended calls in it. So each ID is checked against a slot, and all acceptances against one register.
Before the second search, a read whose span holds that of another read of the same version is dropped, which changes no
verdict. A history of 3.6M calls is judged in the same run that made it. Not checked: orders that link two IDs otherwise
than through the version.

**Namespaces, not proxies.** A proxy would need the nodes' configurations rewritten, and can't lose a packet. A policy route
to a neighbour that doesn't exist drops packets in silence, one way or for some ports, and needs only iproute2.

**A real power loss.** `kill -9` keeps the page cache, so it can't tell whether anything was synced. Each store has its own
ext4, which is shut down without flushing its journal. With that, both planted bugs that leave out an fsync are caught.

**Patience, not speed.** The short run must pass on two busy cores. Its deadline is ten minutes, and its traffic falls
silent now and then, since a steady flow would wait out three quarters of that. It took 167 s on two cores of a machine
whose load average was over 100.

## Bugs in the system

| Found | Bug | Now |
|---|---|---|
| By `choke-disks` | With no byte left on its disk, a store exited at every start. Nothing was lost, but with all disks so, no result could be read | A store keeps 64 MiB of ballast and gives it up. If that is taken too it still exits: a documented limit. The checker allows one exit during that fault: see below |
| By `choke-disks`, once it was strict | A store that was restored from a backup had a ballast file that was one hole, so giving it up freed nothing, and the store exited every second | The store looks at the blocks that the file takes, and makes it again |
| By the first run with 64 slices, and by others at the same time | On provers with little memory, every batch had 16 rows | Fixed in the scheduler: see [its journal](scheduling.md) |
| By reading, after the gateway's author had found and fixed it | `model activate` tried another gateway under a new name, so a first attempt that was held up could undo a later switch. That breaks promise 4 | One nonce a command. With the fix taken out, the checker sees it: `held-up-switch` below |
| In the logs of the run on separate machines | After a takeover, batches were forecast ten times too long, and requests were refused for 10 s at 80% of capacity | A successor no longer counts the proofs that provers have kept as backlog |

No run of the unaltered system has shown a false answer. But the long checks **missed one bug**, which left requests with no outcome
until the next election: see [a-run-that-did-not-end.md](a-run-that-did-not-end.md).

## Bugs in the checker

- It restored old disks without syncing them. The next power loss turned that into damage, in time on all five stores, and
  a model was lost. The schedule had broken the limit of a minority, and the system had not.
- It sent a request again with an empty model name, and blamed the 400.
- Every call that found a gateway silent dialled it anew, until there were no files left to open. That ended two long runs,
  after 16 and 82 faults, and each still printed that no promise was broken. A run that ends early now says so.
- In one of the last nine runs, Porcupine's search of the versions ran out of its minute, which counts as a violation. Of
  the reads that only one switch can explain, the first to end and the last to begin decide for all, so only those are now
  searched. The same nine histories were judged again, with no new run, and all have an order.
- Two planted bugs were missed at first. `stock-etcd` had been planted behind a condition that was never true.
  `archive-not-synced` failed the run, but as a failed recovery: results are now read after every fault, before that.

A wrong guess: a result that seemed to take 441 s. Its submission had timed out, a retry had been told busy and a read 404,
and then the first copy had landed. That is allowed, and 143 of 296,749 requests went so. Such a request now counts as
accepted after its last 404, which makes the check of versions stricter.

An independent review of the checker's own changes found one too loose. During `choke-disks` it excused any exit of a choked
store, for any cause, until 2 s after room returned. Now it excuses one exit a choke, whose last words are "no space left on device",
within a second of seeing the disk with none. And the stores must make room and be redundant again before the disks are freed.
The first run of that failed: see the table above. With the fix, the same seed passed. Not played: taking the ballast's room too.

**A second independent review** compared that test with the first, from before any exit was excused. Its verdict: as strict, but
for the one exit that [storage.md](../docs/design/storage.md#exact-limits) allows, and stricter in what it demands while the disks are
choked. The victims, the 4 to 10 s, the load, the seeds and the patience are the same. Five stores were built to try it:

| The store | Should | Did |
|---|---|---|
| exits once, for lack of room | pass | pass |
| does so twice | fail | fail |
| does so 3 s after it has room | fail | fail |
| gives up its ballast, and is not redundant until the disk is freed | fail | fail |
| warns that it has no room, and exits without a cause | fail | **pass** |

So a warning is now no cause, and nor has an exit with status 0 any. The last store is planted as `choked-and-silent`. Note that
the sentence which allows an exit was written after the first test had failed: it is a limit that we chose, not one that was asked for.

The first review also missed a test that dropping reads changes no verdict. `TestReductionsChangeNoVerdict` compares the reduced
search with the whole on 30,000 small histories, true and false. Each of four wrong reductions that we tried fails it.

## Planted bugs

`make check-bugs` builds the system with each, through `go build -overlay`. Only a violation of the right promise counts.

| Promise | Bug | Faults | Violations |
|---|---|---|---|
| 1 | `neighbours-score`: the first row's score, beside the right receipt | none | 137 |
| 1 | `trusted-root`: nobody verifies the root proof | cheating provers | 12 |
| 2 | `last-writer-wins`: no look for an open request with that ID | none | 22 |
| 2 | `second-record-counts`: the look is made, and two rivals race past it | none, at 200 a second | 92 |
| 2 | `log-not-synced` | power loss | 35 |
| 2 | `stock-etcd`: a store votes with whatever log it finds | the up-to-date store hidden, or started last | 136 |
| 3 | `archive-not-synced` | power loss | 8 |
| 3 | `redundant-too-soon` | every disk wiped in turn | 8 |
| 4 | `cached-version`: the stores take a gateway's word | none | 176 |
| 4 | `held-up-switch` | stores and gateways woken late | 57 |
| 5 | `never-busy` | overload | 54 of 9,393 on time |
| 6 | `no-repair` | damaged archives | 1 |
| 6 | `ballast-kept` | disks with no byte left | 212 |
| 6 | `choked-and-crashing`: one exit, for another cause | disks with no byte left | 3 |
| 6 | `choked-and-silent`: one exit, after a warning | disks with no byte left | 3 |
| 2 | `decided-again`: no look in the archive | none | 163 |
| 2 | `stale-view`: a read asks no quorum | stores cut off, or woken late | 9 |
| 2 | `segment-skipped`: a wait for many begins too late | none | 3 |
| 2 | `bundle-passed-over`: the scheduler is not told of some requests (added later) | none | 15 |
| 8 | `never-revoked` (added later) | none | 2 |
| 8 | `tokens-forgotten`: a gateway does not read what it saved (added later) | power loss | 3 |

After the stores were rewritten, an independent review planted them all again, and **four of twelve were missed**. None was the
judge's fault, and a later run caught all sixteen:

| Bug | Why it was missed | Now |
|---|---|---|
| `trusted-root` | Every cheat was banned before it had spoiled a root | The bug also bans nobody |
| `log-not-synced` | The blackout came when nothing was open. The run failed, for the lost model, but not by promise 2 | A fault of its own, just after an acceptance |
| `redundant-too-soon` | The new view waits for the archive too, which hid the bug | The bug takes out both waits |
| `never-busy` | The provers had become fast enough for its load | Twice the layers, at 1,000 a second. Without the bug that run refuses 77%, and none is late |

The review added the last four, and the wait for many requests: a tenth of the clients use it beside their own wait, with other
tenants' IDs mixed in. `held-up-switch` was not tried again. It needs a race: 24 pauses showed it in one run of two, and twelve
partitions of a gateway did not. So it is tried only by name, and what guards its fix is the gateway's own test.

**A second independent review** read these changes, and every other change to a test since the stores' rewrite began. It found no limit,
seed or assertion loosened. The rule for an exit's cause is stricter, and judging side by side makes the same checks. The new `cached-version`
and `last-writer-wins` are the old bugs, and were caught again. `redundant-too-soon` and `never-busy` had to grow to break a promise at all.

- **`trusted-root` is easier than the real bug**, since it bans nobody. With bans, a run may show no false root. One that also killed
  the scheduler, which forgets its bans, was stopped before its verdict, so the plant stays as it is.
- `last-writer-wins` takes out two guards. Without only the one that settles a race, the checker **missed it** at 20 requests a second,
  and caught it at 200. That is now `second-record-counts`. The open set's own test catches it too.
- `log-not-synced` was caught by a fault that `make check` never played. Every schedule of all faults now ends with it.
- A wait for many could answer 500, or nonsense, and was just asked again. That is now a violation.
- A test of the scheduler forgot whom it had blamed at each restart, and the simulation let a join use a proof that had been dropped. Both now fail.

## Figures

Eighteen virtual machines (AMD EPYC, speeds vary between them): five stores of one core, two gateways of two cores (four
for the overload and the kills), ten provers that use one core each, and one for the clients. The model has 64 layers of
about 256, in 64 slices, and the deadline is 90 s. The provers had AVX-512 turned off, so that one machine could offer ten
times their capacity.

**Capacity** is 1,270 requests a second, by the scheduler's own measure, and 1,200 held for 270 s with no refusal. 80% is
1,020. Each row of latencies is one run of `sliceproof load --burst 1` for 240 s, at commit 5f946b6.

| | Asked | Measured |
|---|---|---|
| No faults | | p50 31.1 s, p99 40.7 s; 244,874 results |
| 1 task in 200 stalled for 120 s | p99 at most 1.25 times that | 41.8 s: **1.03 times**. Eight tasks got a second copy; 26 requests were refused |
| The scheduler killed at 72 s, and one prover of ten at 143 s, both for good | p99 under 90 s, no failure | **43.3 s**; none failed, late or refused |
| 12,700 a second offered | 99% of accepted work on time | **99.97%** of 319,107; p99 86.3 s, worst 91.9 s |
| | 80% of capacity delivered | **91%** accepted and delivered after the first fifth; 84% over the whole run, drain included |
| | memory flat | MiB from 30 s to 240 s: the scheduler's gateway 1,756 to 2,296, and higher in the second half; the other 1,480 to 1,866; a store 353 to 546; a prover 2,152 to 2,565 |
| | small tenants served | the smallest of 40 offered 74 a second and got 27; the largest offered 2,968 and got 109 |
| Longest gap in acceptance, as each store, each gateway and a prover in turn lost network and power | 5 s | **1.3 s**. Clients choose a gateway at random for each call |
| An empty store back to full redundancy, with 1,050,427 results archived | 2 minutes | **3.7 to 4.6 s** in three trials |

The million were real results of the four-layer model, in 87 segments and 459 MB. The stores had four cores, and that
cluster had no load while it recovered. A million results from small batches would bring more proofs to copy.

With 33 faults in 500 s, blackouts among them, the same cluster refused 43% of what was offered, and 30% of what it accepted
was late. None failed. Faults cost time, as they may.

### Faults

| Code | Where | Model, and requests a second | Faults | Accepted | Promises broken |
|---|---|---|---|---|---|
| f0a45b3 | 17 machines: [the last long check](#the-last-long-check-of-the-earlier-design) | 61.8M parameters in 64 slices, 15 to 3,000 | 45 | 894,407 | 0 |
| dc79489 | 17 machines: [the check before it](#the-check-before-it) | 61.8M parameters in 64 slices, 600 | 66 | 788,730 | 0 |
| becba56, 0f05b23 | One shared machine, two runs | The same, 400: more than its provers could do | 29 | 129,200 | 0 |
| b1a9125 | Nine machines of 8 cores, a whole cluster on each; seeds 100 to 108 | 64 slices, 560: 80% of capacity | 180 | 707,499 | 0 |
| cd7dd68 | One shared machine | 59.5M parameters in 64 slices, 60 | 10 | 5,274 | 0 |
| 42eb32d | One shared machine: `make check`, 5 rounds | 4 slices, 20 | 150 | 14,925 | 0 |
| 70b0e8e | One shared machine, eight cores of provers | 64 slices, 560 | 15 | 53,798 | 0 |
| e9ffacb | 18 machines: real partitions and power loss | 64 slices, 1,020: 80% of capacity | 33 | 296,749 | 0 |
| Earlier | One machine each, five runs; one with three stores | 4 slices, 20 to 100 | 190 | over 110,000 | 0 of promises 1 to 5; 23 exits of stores, in the two runs with disks that had no byte left |

So **213 faults at 80% of capacity, 33 of them on separate machines, broke no promise**. The 33, and the latencies above, are
from before the last changes to the scheduler. The clusters on one machine had four one-core provers, which delivered 708 a
second when offered 1,200.

After the rewrite of the stores, an independent review ran seeds 1 to 8 on one shared machine, with three and five stores and 20 to 300
requests a second: **268 faults and 104,582 requests broke no promise**, and none failed. Seed 2 ran a build with random delays and reloads in
its views. With a deadline of 40 s, 2,208 were late, 2,029 of them at 300 a second on four one-core provers.

Runs that ended early are not counted, since they have no last reading: two that ran out of files, three that were spoiled by
replacing the binary under them, and two that were stopped to free their machines. Nor did three runs of the checker
with no faults on separate machines get as far as a verdict.

## The last long check of the earlier design

The check before this one had [missed a bug](a-run-that-did-not-end.md), and reads, listings, tokens and memory had changed since. Again someone who had written
none of the system listed the promises, added to the checker, and ran it once on the final code (f0a45b3).

### What the checker lacked

| Lacked | Now |
|---|---|
| An outcome at the end was enough, and the last reading itself brings an election | `--calm`: a last stretch with one scheduler and starved stores. Nothing may be pending after twice the deadline, nothing may fail, and 99% must be on time |
| The scheduler now mends a lost request by listing again, which would hide the next such bug | Any relisting, in a gateway's metrics or its log, fails the run. None was seen in any run of the unaltered system |
| Nothing tried tokens | `--revoke-every`, and promise 8. `never-revoked` and `tokens-forgotten` are planted, and were caught |
| Of 18 planted bugs, **`redundant-too-soon` was missed** (e37cf45). Every disk was lost, but the gateways served the sampled results from memory, and the run ended as a failed recovery | A run that ends so restarts the gateways and reads again. It was caught |

**Starving the stores seldom brings that race about.** With the fix taken out (`view-ahead-of-keys`, which is tried only by name):

| Where | Beside the stores | Stranded a request |
|---|---|---|
| A crowded machine, three stores on two cores | 2 to 8 hogs; four runs of 90 s | 2 runs, 3 requests. Only the calm's rules saw it |
| The same, as `checker plant` does it | 2 hogs; two runs of 5 minutes | none |
| Five stores on machines of their own | 1 to 5 hogs for 6 minutes | none |
| Five lone stores, each on a machine | 0 to 3 hogs, on one core or two, for 160 s | none |
| The same | Real-time hogs that take each core for about a millisecond at a time, for 75 s | 1 store, 1 request. The scheduler listed again |
| Five stores on machines of their own | The real-time hogs that had worked, for 5 minutes | none |

So a calm that passes says little about this race. It does show a stranded request whatever the cause, as does a relisting. The race's own test forces the order, and fails without the fix.

### The run

Five stores of 2 cores, three gateways of 4, eight provers of 4, and the checker on 8; AMD EPYC with AVX-512. Two provers cheated, and all stalled, as [before](#the-check-before-it).

    checker watch --large --rate 600 --then 20s=3000,170s=600,1140s=15 --duration 960s --calm 360s \
        --switch-every 20s --revoke-every 20s --roll-out 480s --strip --patience 5m --seed 2028

The faults were dealt beforehand, and took 15 minutes. Two more, aimed at the scheduler, found no gateway in office. In the calm each store shared its cores with four hogs
for 150 s, and waited for a core longer than it ran; then with the real-time hogs. The logs show 16 elections, and none in the calm.

| Faults | |
|---|---|
| 10 kills | The scheduler 5 times; two stores; some provers; all provers for 30 s |
| 8 power losses | Two stores, all stores, a gateway, a prover; and twice every node |
| 9 partitions, 4 of them one-way | Among stores, a bridge, a split brain, and gateways from stores or provers |
| 7 pauses | The scheduler, stores, provers |
| 6 times two disks | Wiped, rolled back or damaged, every store in turn; the only up-to-date store hidden, and started last; only the two that had returned within reach |
| 2 bad links, 1 slow disk, 1 turncoat, 1 wrong clock | |

Three of the scheduler's deaths came in the surge. Its successor listed 103,778 open requests in 3.6 s with a store paused, 103,149 in 2.4 s with two dead, and 88,638 in 3.0 s with one paused as it was elected.

| Promise | What the 9,243,187 calls showed |
|---|---|
| 1 | 1,907,034 receipts verified, with the scores that `prove` gives. `audit` verified the whole archive |
| 2 | 894,407 accepted, and as many results; none failed, and nothing was listed again. 266,269 duplicates and 203,490 conflicts were answered rightly. The archive holds exactly 894,407 |
| 3 | All were read again, byte for byte, through restarted gateways, from three stores that had each been wiped or rolled back at least twice |
| 4 | 66 switches among three versions, one of them published during the faults. Again no switch had an unknown effect |
| 5 | 17% were refused. **34% were seen late**: p50 59 s, p99 213 s, worst 311 s. In the calm all 113,721 were on time, the worst in 43 s |
| 6 | No operator, no exit, and no damage by `fsck`. The longest gap in acceptance was 21 s, when the up-to-date store was started last |
| 7 | Every answer was one that is documented |
| 8 | 51 tokens were revoked, one while a gateway could not be told. None of 56,476 answers went back on a change |

Only the three cheats were blamed: 114, 46 and 4 times. Six times a prover was rested for 5 s.

**The lateness has two causes.** 60,000 of the late requests were sent in minutes 11 to 13, which had a power loss of all stores, a loss of quorum, a blackout and the loss of all provers in a row. They took up to 142 s.
The other 248,000 came in the surge or just after, and that was a flaw of the run: 100,000 open requests, each with its own wait, were too much for the checker's machine. It was saturated for about four minutes
and gave up on 1.8 million calls, while gateways that were asked from outside it answered at once. By the scheduler's log, the requests of the surge's worst part took about 100 to 110 s (an estimate, from counts), so some were truly late.
The history can't tell the two apart. That bears on no other promise, since a slow client only widens its calls' spans, but wider spans are a weaker test.
So a like surge was measured with `sliceproof load`, which shares its waits, on ten honest provers with one version: [none of 429,466 was late](earlier-performance.md#separate-machines), through two deaths of the scheduler.

**Promise 5 with no excuse.** On ten other machines, two provers were offered 3,000 a second for 240 s, with `--on-time`. Of 131,059 accepted, 130,955 were seen done within the deadline, the worst in 76 s, and none failed.
The other 104 had landed after their clients gave up, and were found only by the last reading. The smaller half of the tenants had 47% of their requests accepted, and all together 18%. A prover peaked at 5,456 MiB.

On one machine, just before the final code, one round of `make check` (31 faults, 12 revocations and a calm) broke no promise. It has the full disks and the `store replace` that the separate machines lacked.

## The check before it

The stores, the gateway, the scheduler and the prover had all been reworked for speed, and the 60M model had been checked only at 60 requests a second.
So someone who had written none of the system listed the promises again, and ran the checker on the final code (dc79489) on separate machines. It was run once.

The list showed what `watch` lacked. It read nothing while the faults lasted, rolled no version out, and made its last reading with every store up and the
gateways' caches warm. And no run accounted for all refused requests, or demanded `Retry-After` of a 503. All of that was added first.

Five stores of 2 cores, three gateways of 4, eight provers of 4, and the checker on 8; AMD EPYC with AVX-512. One prover cheated on two tasks in five.
Another did on 2%, rarely enough to be trusted, and all stalled on at least 1 in 200.

    checker watch --large --rate 600 --duration 1320s --switch-every 20s --roll-out 480s --strip --patience 8m --seed 2027

The faults were dealt beforehand from one seed, in two lanes that overlap, and took the first 19 minutes. A store's disk was harmed only after that store had
seen the cluster redundant. One more kill of the scheduler was dealt, and found no gateway in office.

| Faults | |
|---|---|
| 14 kills | The scheduler 6 times; two stores; some provers; all provers for 30 s |
| 12 power losses, which drop unsynced writes | Two stores, all stores, a gateway, a prover; and twice every node |
| 13 partitions, 6 of them one-way | Among stores and among provers, a bridge, a split brain, and gateways from either |
| 9 pauses | The scheduler, stores, provers |
| 7 times two disks | Wiped, rolled back or damaged; the only up-to-date store hidden, and started last |
| 5 bad links, 3 slow disks | Up to 10% lost, with delay, reordering and copies; 54 to 87 operations a second, once on all stores |
| 2 turncoats, 1 wrong clock | An honest prover restarted to lie; two stores an hour ahead |

| Promise | What the 6,325,312 calls showed |
|---|---|
| 1 | 1,686,086 receipts verified, with the scores that `prove` gives. `audit` verified the whole archive |
| 2 | 788,730 accepted, and as many results; none failed. 244,403 duplicates and 182,895 conflicts were answered rightly. The archive holds exactly 788,730 |
| 3 | All were read again, byte for byte, with two stores dead and the gateways restarted |
| 4 | 66 switches among three versions, one of them published during the faults. No switch had an unknown effect, so that case was not met |
| 5 | 3.2% were refused. p50 32 s, **p99 93 s**, worst 115 s: 1.8% were late, two thirds of them accepted within 20 s, around a partition of the provers that two power losses of all stores followed. From about 5 s after the last prover died until they were back, nothing was accepted |
| 6 | No operator. The longest gaps in acceptance were 20 s (the up-to-date store started last), 19 s (all disks slow) and 15 s (that store hidden). `fsck` found no damage on any store |
| 7 | Every answer was one that is documented |

Only the three cheats were ever blamed: 117, 30 and 4 times. Peak MiB were 741 for a store, 1,812 for a gateway and 7,782 for a prover.

Nodes exited by themselves 7 times, all with "address already in use": the script that harmed them had started the new process before the killed one had let go of its port.
Each ran a second later. Under slow disks etcd logged 14 errors, for reads that their callers had given up.

**Promise 5 with no excuse.** Beside it, on ten other machines, two provers were offered 3,000 a second for 240 s, with `--on-time`. They delivered 544 a second.
Of 141,671 accepted, 141,596 were seen done within the deadline, p99 was 81 s, and none failed. The smaller half of the tenants had 51% of their requests accepted, and all
together 19%. A prover's memory rose through that run, so the load was kept up for 10 minutes more: it [levels off, a little over its target](earlier-performance.md#separate-machines).

Not tried on separate machines: full disks, `store replace`, and gateways with wrong clocks. The first two were in the runs on one machine, at 400 a second.

**The planted bugs at f0a45b3.** One run, stopped for lack of time after 14 of the 20: 13 were caught, and **`trusted-root` was missed**. All 879 of its results verified,
so no false root was released for the checker to see. A liar must be given a root and happen to spoil it, which 41 batches did not bring about. It was not run again.
Not reached: `no-repair`, the three of a choked disk, and the two of tokens.
