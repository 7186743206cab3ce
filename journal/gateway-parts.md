# The service in parts: what went, and what it weighs now

A review of 23ac7a9 found three structs that every file could touch, and mechanisms that only made up for other mechanisms. It
expected a rebuild to remove about 2,100 lines. The concepts went, but the service grew, since the same release added
backups, incarnations, a transparency log, external storage, key rotation, enrolment and tenants' limits. We did not count the rebuild apart from those.

| Lines without tests | 23ac7a9 | After the first split | Version 0.1.0 |
|---|---|---|---|
| The gateway | 3,142 | 4,551 | 4,895 |
| The scheduler, and the provers' messages | 4,937 | 7,149 | 7,907 |
| The stores | 6,331 | 11,278 | 11,540, of which 1,977 are for PostgreSQL and S3 |
| `cluster`, and the packages that came of it | 1,775 | 3,367 | 3,334 |
| The prover | 1,129 | 1,286 | 1,285 |
| All | 17,314 | 27,631 | 28,961 |

| Methods of one struct | 23ac7a9 | After the split |
|---|---|---|
| The store's `node`, now `server` | 55 | 29 |
| `gateway` | 59 | 52, most of them handlers. Now 8: [see below](#the-gateways-handlers) |
| `plan.Machine`, now `Planner` | 95 | 33, of which 30 are the driver's events and questions. Now 25: [see below](#the-planners-packages) |

The planner still had 96 methods after the queues, the fleet, the measurements and the disputes had moved out. The rest became
eight types, none of which held the planner. At first they stayed in one package, because they
all read the same records of versions, batches and tasks, and some wrote to those too.
Each of the 1,000 simulated worlds ended with the same tally before and after that change.

**What went.** From the store: the embedded etcd server, bundles, views, thinning, stretches, shortcuts and the watch. From the gateway:
the memory controller, five separate quotas, and tokens that rode on heartbeats. Everywhere: the code for upgrades from releases that never
existed. Provers no longer import the planner: the three records that they shared are in `proverapi/duty`.

At first a gateway kept two ways to wait and four caches. They were [merged later](one-wait-one-cache.md).

## The gateway's handlers

The first split took out the state, and left every handler a method of `gateway`. So any handler could still reach anything.

| Without tests | Before | After |
|---|---|---|
| Methods of `gateway` | 53 | 8 |
| Lines of the root package | 2,445 | 503 |
| Most methods of one group of handlers | 53 | 12 |
| Lines of the gateway in all | 4,488 | about 4,780 |
| The gateway's files in which an accepted `PUT` runs a statement | 21 | 24 |

The groups are `requests`, `inference`, `transparency`, `models`, `status`, `metrics` and `pages`. Each is a package with a struct of what it uses, and `call` is the exchange
that all are handed. Only the root imports a group, except that `status` reads the recent activity of `metrics`. What two groups had shared moved down:
an outcome's description to `results`, the count of submissions to `intake`, and the list of models to `catalog`. The one call that needs two groups, a request's
inclusion proof, is composed in the table of routes.

**A `PUT` visits more files than before, not fewer.** We counted by coverage, as the files with a statement that ran 300 times more in a run with 300 more requests.
That is stricter than the review's 16, which it got by reading. Two of the three new files come of cutting `call.go` into the call, its body and its answer, and the third is `results/outcome.go`.
Merging files would lower the count and help no reader. The way that a reader follows is `routes.go`, `requests/put.go` and `intake/intake.go`. It has one callback, which parses the body
while the tenant's lock is held. The other files are the connection, the token, the budget, the caches and the counters.

We considered keeping the groups as types of one package, which needs no exported names and about 290 fewer lines. But then no test of imports could keep them apart.

## The review's libraries

These choices were made by reading, except that those for the cache and for JSON were built and measured.

| For | Library | |
|---|---|---|
| ONNX | generated protobuf types | Adopted |
| Locks | `gofrs/flock` | Adopted |
| Atomic files | `renameio` | Not adopted. It would replace 12 of the 76 lines of `durable.go` with about 8. We would still need our own syncs of folders, a creation that refuses to replace, and a known name for unfinished files |
| The cache | `otter` | Not adopted. It saves 39 lines, and loads large segments again that ours keeps |
| Strict JSON | `go-json-experiment/json` | Not adopted. It makes the browser's verifier a quarter larger, and either parses more slowly or saves only 42 lines |
| A prover's memory limit | `automemlimit` | Adopted. It finds the control group's mount where we had assumed the usual place, and it knows the memory of a Mac, where we had assumed 16 GiB |
| A process's peak memory and CPU affinity | `procfs` | Adopted. The boot ID and the range of outgoing ports are still read directly, since each is a file of one line |
| Reading a node's metrics | `expfmt` | Adopted, though it is two lines longer. Our parser dropped any series with a space in a label |
| The progress bar | `progressbar` | Not adopted. It would replace only the three lines that draw the bar, with more lines of options. It draws at once and has no form for a log, so our delay, our log lines and our test for a terminal would all stay. Its `Set` also reads and adds under separate locks, and we call it from many goroutines |

### The cache on otter

With otter 2.4.0 the cache has 91 lines in place of 130. The bound on loads, the load that outlives its first caller, and `Has` for a key that is being loaded all remain ours.
It keeps the bound on bytes, if it is made to evict at once and not in the background. We played both caches a log of 1,000 segments, with 80 MiB of room and 200 reads of the last four after each new one.

| Loads of each new segment | Ours | otter |
|---|---|---|
| Segments of 300 KiB or 1 MiB | 1 | 1 |
| Of 7 or 14 MiB, which is about 8,192 or 16,384 rows | 1 | 1.09 to 1.14 |
| Of 1 MiB, while a tenant reads 20 old segments for each new one | 1 | 1.00 |
| Of 7 MiB, with that tenant | 1 | 1.9 |
| Larger than the cache, with reads of the last one only | 1 | 200, or 6 if its weight is capped at the cache's size |

otter admits by frequency, and the newest segment, which every wait wants, has none yet. Each further load is a read from the stores and a seal to verify, and
segments are large just when the cluster is busiest. We had expected otter to do better beside the tenant that reads old segments, and it did worse. A hit takes it 17 ns against our 81, which no call can feel.

### Requests on JSON v2

`encoding/json/v2` is an experiment until Go 1.27, so we tried its mirror, `go-json-experiment/json` 1.27.2, which needs no flag. It refuses invalid Unicode by itself. But it has no option to
refuse a known field in another case while it ignores unknown ones, so a walk over the tokens remains. We built it twice: in place of all of `strictjson`, and beside `Lift`.
The times are of `BenchmarkParseRequest`, as medians of seven alternating runs on one core of a busy machine.

| | Ours | v2 alone | v2 with `Lift` |
|---|---|---|---|
| 30 values | 16 µs | 13 | 11 |
| 1,024 values | 142 µs | 225 | 135 |
| An image of 150,528 values | 21 ms | 34 | 21 |
| Allocated for the image | 1.2 MB | 7.1 | 1.2 |
| Lines of `strictjson` | 261 | 99 | 219 |
| The browser's verifier, gzipped | 1.46 MB | 1.81 | not measured; it links the same packages |

v2 alone refused every bad request of `receipt/request_test.go`, three of them in other words. The verifier grows because it needs both packages: a card's canonical form, and so its commitment, is what
`encoding/json` writes. The card's scanner was not rewritten, since it would bring the same growth, and the protocol defines its limits as counts of commas.
The question is worth asking again with Go 1.27, where v2 is in the standard library.

## The race detector

We first left the arithmetic uninstrumented, to save time. That gave 362 reports, and those that we read were false: the detector no
longer saw the synchronization in code that had been inlined there. With everything instrumented it found no race. The scheduler's tests then took 15 minutes on a busy
machine, so those that prove are in `make check`.

One of them, with a prover that corrupts its proofs, waited ten minutes for an outcome and failed. We took that for slowness, and it was slowness that the scheduler
turned into a loop. The detector slows the vector kernel that hashes rows of width 24 from 0.26 µs a permutation to 64, and the plain one from 1.4 to 51. The seal then
took over a minute, so the scheduler resigned as stuck, was elected again, and began the batch again. We saw that with both kernels. The limit is now half the
deadline if that is longer, which changes nothing at 90 s, and `make check-race` went over to the plain kernels. That test then passed alone in 90 s, with its model compiled
beforehand and a seal of about 40 s. With four cases at once the seals took about two minutes, and every one was finished.
A gateway that can't seal within the limit still finishes nothing.

Running the whole target then showed [two bugs of slow stores](state-machine.md#what-the-race-detectors-slowness-showed). After those were fixed, one test still ran out of its ten minutes. It proves
batches until a forgery happens to come from a trusted prover, and a batch took about four minutes. So we went back to the first idea, but only for `field` and `poseidon2`, which have no
lock and start no goroutine. That gave no false report. It took the four faulty provers' cases from about 500 s to 49, with the vector kernels, and no test changed. The detector no longer sees what those two
packages read and write. `make check-race` passed in 9.5 minutes with `GOMAXPROCS=8` on a busy machine, with no race, and took at most 7.3 GiB of memory and 1.7 GB of disk.

## The planner's packages

While the planner's eight types shared a package, any of them could write any field of a version, a batch or a task, and several did write
fields that were not theirs. A version held the trial runner's state and the batcher's, the batcher filled in a batch's forecast, and the judge and the
dispatcher each changed a task's counters. The driver was handed the planner's own mutable record of an attempt.

They are now [ten packages](../docs/design/scheduling.md), in 88450c3.

| Without tests | Before | After |
|---|---|---|
| Lines of package `plan` | 2,842 | 315 |
| Lines of `plan` and all below it | 5,160 | 5,586 |
| Methods of `Planner` | 33 | 25: 15 events, 9 questions and one helper |

The growth is package comments, imports and constructors. What went:

- `storing` was the last stage of a batch, and is now in `workload`. Its measure of the archive's growth, on which no decision rests, went to `report` with the other statistics.
- The judge's only state, the time of the last lie, is a fact about the fleet and moved there.
- The `frame` that every type embedded was two things, a clock and an outbox. The batcher, the headroom and the reports are not given the outbox.
- `Answered`, `Rejected`, `Failed` and `Disputed` were one event, and are `Conclude`. `Trusts` is a result of `Deliver`, and four questions for the status are `Summary`.
- The driver gets an attempt that never changes, and nothing that leads back to the planner's state.

| For the records that several packages read | Verdict |
|---|---|
| Private fields, and a getter for each | The compiler would guard them, at the cost of about 45 methods that do nothing |
| One package of shared records | It would be the old package under a new name |
| **Exported fields that only their own package writes** | Chosen. A test checks every assignment, with the types. It does not see a write through a copied slice or map |

`workload` has the widest surface, since batches, tasks and attempts point to each other and can't be parted. We looked for mechanisms that only make up
for others, and removed none that affects a decision, since this change was to alter no behaviour. The best candidate is the batcher's notice, which makes up for grants that leave out an open batch's fixed cost.

To show that nothing changed, we hashed every command with its time, every prover's orders, every grant, and a snapshot every ten seconds. All 316 simulations of the package's
tests gave the same digests before and after: 3.0 million commands, 2.5 million of them in the first 100 worlds. The hashing is not kept, since any change of behaviour changes it.
