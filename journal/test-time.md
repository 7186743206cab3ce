# How long `make test` takes

**The problem.** A fresh `make test` took 15 minutes on 32 cores, and up to 25 when they were shared. It used 141 core-minutes, so the cores were idle for two thirds of the time.
The linters, the race tests and the rest ran in turn, and the package `test` alone took ten minutes.

## What the slow packages wait for

Each was timed once, at 0863b74b, with eight threads on a machine that had other work. The times include a build of the program where a test makes one.

| Package | Wall, s | Processor, s | Waits for |
|---|---|---|---|
| `test/users` | 556 | 829 | 189 Python tests of `prepare`, in one process. With the other Python scripts they took 487 s |
| `test/checker` | 246 | 697 | its faults' own durations, such as two failovers of Patroni, after a build with a changed standard library |
| `store/builtin/server` | 233 | 359 | timers. Its tests are parallel and the longest takes 44 s, so it is shorter with more threads |
| `importer` | 165 | 428 | the processor |
| `store/external` | 147 | 208 | timers; the longest test takes 63 s |
| `scheduler/plan` | 133 | 435 | the processor |
| `proof` | 125 | 151 | the processor, mostly one |
| `scheduler` | 122 | 221 | timers; the longest test takes 82 s |
| `test/storage`, `network`, `submit`, `keys`, `examples` | 88, 68, 51, 39, 35 | 70 to 200 each | their clusters |

The wrong guess was that the clusters of `test` were slow, and its four serial tests of storage above all. Those take 15 s each.
Most of the ten minutes was one Python script, which ran inside a test of a cluster and did not use the cluster.

## What was changed

| Change | By itself |
|---|---|
| The package `test` is split by topic | The whole gains little, from 600 s to 556. Five of the six parts take under 90 s, and the checks of structure 8 s |
| The Python tests that need no cluster run in twelve processes | They take 157 s. Eight of the twelve end within 40 s, so a few long tests set that time |
| The stages run side by side, with the longest packages first | The whole takes as long as its longest stage or its processor time, and not their sum |
| Lint and the tests that only compute run under `nice` | It is meant to keep nodes from timing out while all the stages run. Its gain was not measured |

A process for each Python test would balance better, but each takes seconds to import its libraries. The tests reset their generator, so their data does not depend on the order.

`go test` used to repeat a cached pass of the end-to-end tests after a change to a package that only the built program imports. `test/e2e` now reads the source's folders, which makes them part of the cache's key.

## With the tests of 0.2.1

All stages side by side, with fourteen packages of services at once, gave 32 cores a load of 480. The run took 16 minutes, and some twenty tests failed, nearly all by a node's timeout.
PostgreSQL took ten cores in one sample, probably in the watch for a standby, which spins until it sees a commit wait. The services now run alone, four packages at a time, and the other stages follow.

These failed only in such starved runs, and were not traced further: `TestAFailingDiskDoesNotLetTwoStaleLogsStart`, whose go-on lost a race with a round of the stores; `TestCallsWithNoBodiesHoldUpNoDownload`;
and `TestAGatewayThatIsCutOffDoesNotKeepItsCallersWaiting`, which hung under the race detector.

## Threads that spin

With the tests of fitted models, `make test` took 18 minutes, and one process of Python's tests used six processors. The libraries each start a thread for every core, and OpenMP's spin while they wait for one that has been preempted.
The suspect was `test_category_columns`, whose name merely came first in that process's arguments: it takes 5 processor seconds either way. The cause was scikit-learn's `HistGradientBoosting`, which has no `n_jobs`.
On a busy machine its two tests had used 367 processor seconds when they were stopped. With one thread they end in 7. `e2e.Main` now sets that for every test, and the package's tests give ONNX Runtime one thread too.
