# The service in parts: what went, and what it weighs now

A review of 23ac7a9 found three structs that every file could touch, and mechanisms that only made up for other mechanisms. It
expected a rebuild to remove about 2,100 lines. The concepts went, but the service grew, since the same release added
backups, incarnations, a transparency log, external storage, key rotation, enrolment and tenants' limits. We did not count the rebuild apart from those.

| Lines without tests | 23ac7a9 | After the split |
|---|---|---|
| The gateway | 3,142 | 4,551 |
| The scheduler, and the provers' messages | 4,937 | 7,149 |
| The stores | 6,331 | 11,278, of which 1,916 are for PostgreSQL and S3 |
| `cluster`, and the packages that came of it | 1,775 | 3,367 |
| The prover | 1,129 | 1,286 |
| All | 17,314 | 27,631 |

| Methods of one struct | 23ac7a9 | After the split |
|---|---|---|
| The store's `node`, now `server` | 55 | 29 |
| `gateway` | 59 | 52. Most are handlers; the tokens, the catalog, the connections and the log's reader have packages of their own |
| `plan.Machine`, now `Planner` | 95 | 33, of which 30 are the driver's events and questions. The largest of its parts are `workload` with 18 and `judge` with 17 |

The planner still had 96 methods after the queues, the fleet, the measurements and the disputes had moved out. The rest became
[eight parts](../docs/design/scheduling.md), none of which holds the planner or calls back into a later part. They are types of one package, because they
all read the same records of versions, batches and tasks, and some write to those too. So the compiler does not guard those records' fields, as it does the packages'.
Each of the 1,000 simulated worlds ended with the same tally before and after that change.

**What went.** From the store: the embedded etcd server, bundles, views, thinning, stretches, shortcuts and the watch. From the gateway:
the memory controller, five separate quotas, and tokens that rode on heartbeats. Everywhere: the code for upgrades from releases that never
existed. Provers no longer import the planner: the three records that they shared are in `proverapi/duty`.

At first a gateway kept two ways to wait and four caches. They were [merged later](one-wait-one-cache.md).

## The review's libraries

These choices were made by reading, and none was measured.

| For | Library | |
|---|---|---|
| ONNX | generated protobuf types | Adopted |
| Locks | `gofrs/flock` | Adopted |
| Atomic files | `renameio` | Not adopted. We would still need our own syncs of folders, and a creation that refuses to replace |
| The cache | `otter` | Not adopted. Ours bounds its loads in progress and says which keys are being loaded, and the tenants' turns rest on both |
| Strict JSON | `encoding/json/v2` | Not adopted. It needs a second experiment, which everyone who imports `receipt` would have to turn on |
| A prover's memory limit | `automemlimit` | Adopted. It finds the control group's mount where we had assumed the usual place, and it knows the memory of a Mac, where we had assumed 16 GiB |
| A process's peak memory and CPU affinity | `procfs` | Adopted. The boot ID and the range of outgoing ports are still read directly, since each is a file of one line |
| Reading a node's metrics | `expfmt` | Adopted, though it is two lines longer. Our parser dropped any series with a space in a label |
| The progress bar | `progressbar` | Not adopted. It would replace only the three lines that draw the bar, with more lines of options. It draws at once and has no form for a log, so our delay, our log lines and our test for a terminal would all stay. Its `Set` also reads and adds under separate locks, and we call it from many goroutines |

## The race detector

We first left the arithmetic uninstrumented, to save time. That gave 362 reports, and those that we read were false: the detector no
longer saw the synchronization in code that had been inlined there. With everything instrumented it found no race. The scheduler's tests then took 15 minutes on a busy
machine, so those that prove are in `make check`.

One of them, with a prover that corrupts its proofs, waited ten minutes for an outcome and failed. We took that for slowness, and it was slowness that the scheduler
turned into a loop. The detector slows the vector kernel that hashes rows of width 24 from 0.26 µs a permutation to 64, and the plain one from 1.4 to 51. The seal then
took over a minute, so the scheduler resigned as stuck, was elected again, and began the batch again. We saw that with both kernels. The limit is now half the
deadline if that is longer, which changes nothing at 90 s, and `make check-race` uses the plain kernels. That test then passed alone in 90 s, with its model compiled
beforehand and a seal of about 40 s. With four cases at once the seals took about two minutes, and every one was finished.
A gateway that can't seal within the limit still finishes nothing. The whole target has yet to be run to its end.
