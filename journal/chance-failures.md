# Tests that fail by chance

`make test` once failed on a race within `TestACrowdedTenantHarmsOnlyItself`: a call gives back its place after its answer can be read.
With 20 ms added there, the old test fails and the new one passes. So we looked for the others.

## How

We read the tests of all that is concurrent. Then we ran them again and again for an hour on ten virtual machines of 8 cores, several at once,
shuffled, with `GOMAXPROCS` 2, 8 and 32: as they are, under the race detector, and with delays. For those, a copy of the source had a call before every
statement of the concurrent packages. In each process one place in 25 slept up to 40 ms, at first always and then seldom. Later one in 400 also stalled up to 1.5 s.

Plain repetition is weak where the window is short: the gateway's tests passed 193 runs of 193 as they were, and failed 8 of 59 with delays.
Delays mislead in two ways. They add up in a long loop, and they hang a `synctest` bubble if a lock is held.

## In the system

| What | Now |
|---|---|
| An accepted request [never reached the scheduler](a-run-that-did-not-end.md), in 7 of about 36 runs of `test` and `test/checker` | found and fixed by other means; no run has hung since |
| Free ports lay within the kernel's range for outgoing connections, where that is 16384 to 32767 | the range is read |
| A wait for many answered at once, with nothing, if a segment came just after its search | it reads the head first |
| A second attempt at a call to the stores read the request after the call had returned | it is encoded once |
| Without a quorum the archives were asked once, for a second, and never again | they are asked until the call ends |
| A heartbeat that its prover's farewell had overtaken made the prover live for 5 s more | the farewell names its session |

## In the tests

| What | Now |
|---|---|
| `SIGSTOP` returns before the process stops. A store saw its disk fail in a power cut, and exited; a paused one still answered | the checker and the drills wait for the stop |
| A child holds its parent's files until its `exec`. etcd found its own log locked, and a disk would not unmount | `storetest.Spawn`; the unmount is lazy, or tried again |
| The judge took a `PUT` that answers "done" for one instant, so that nobody could have seen its request pending | it is an acceptance and then a read. Four new false histories are still refused |
| A store that was stopped under load had segment 154 and not yet 153 | only segments newer than its last report may be missing |
| One load was two batches, in which no cheat reached the scheduler | the load is repeated until one does |
| A first `PUT` found its request done | allowed, as the API says |
| A racing acceptance was answered by a second store, after its outcome, and so was not `Fresh` | it counts by its fingerprint |
| A client's ticket grew a second old, and did not share a wait | the test keeps it new |
| A caller hung up before the gateway had parsed its body | it waits to be admitted |
| A collection saw a test's garbage while it was live, in 17 of 600 runs | it is made before there is a limit |

## Left

A test that makes one call fails if the machine stalls for longer than the system allows that call: 1.5 s for a store's health, 8 s at a gateway.
One call between nodes lost its connection under the race detector, with 32 tests at once on 8 busy cores; we did not find why.
The drills need several GB of disk at once: three runs of them together filled 21 GB.

## Before version 0.1.0

Two more showed while the machine had five times as many runnable threads as cores.

| Test | Cause | Now |
|---|---|---|
| Two of `internal/role/gateway` | A store took over 2 s to answer a new gateway, which rightly answered 503 until it had heard of the tokens | The harness waits for that, if the gateway has no file of tokens |
| `TestShortRunOnExternalStorage` hung | After a power loss the checker mounted a disk while its stopped file system was still in use, probably by a dying process. The kernel gave back the stopped one | The checker waits until the loop device is free |

## After version 0.1.0

The gateway's tests ran under the race detector, up to seven processes at once on three cores, and with each write of the tokens' file delayed by up to 4 s.

| Test | Cause | Now |
|---|---|---|
| An `infer` of 900 wide rows got 503 | [G21](bugs/fixed/G21-quantizing-used-up-the-stores-time.md) | fixed in the system |
| A gateway that was restarted had no file of tokens | [G22](bugs/fixed/G22-a-write-of-the-tokens-outlasted-its-gateway.md) | fixed in the system |
| Several of the tokens | They took a change that was in force for one that was saved, or given back to the stores | They wait for that too |
| `TestDamageAnywhere` was told busy | Its own request waited in the load's queue while the stores restarted, and that queue says busy after 3 s | It has a client of its own, and takes no refusal |
| Any, with a 503 | Each process ran as many clusters as Go saw cores, and a call waited over 8 s for one | Six run at once. That changes no check, since each test has its own cluster. With no such bound, under the race detector, 32 at once on three cores pass, and 96 get the 503 or 429 that a starved store earns |

**Not traced.** `TestARivalTakesOverFromASchedulerWhoseProxyLimitsBodies` failed in one of two full runs of the same code, at cb9501a1: the scheduler stayed for the test's 20 s. Alone it passed three times, in under 5 s each.
A transfer counts as stuck only if another succeeded within 2 s before each failure, and the rival needs five good probes in a row, so crowded cores may be the cause. The test and its limit are unchanged.
Probes have since become 2.5 times as frequent ([S86](bugs/fixed/S86-a-scheduler-without-the-bucket-is-replaced-slowly.md)). The test then passed ten times in ten, at the lowest priority on a crowded machine. That shows no cause.
Later the six such tests took 10 s each on one core, setting up included, and 52 to 57 s on about a thirtieth of one. Every rival took over. So starvation alone can pass 20 s, and the limit stays at two minutes.

## Beside other work, at a load of 100 to 150

- `TestStoresComeBackOnceTheirFilesCanBeReadAgain` waits for all three stores to meet a read error together. A store pauses a hundred times as long as its last check took, so on starved cores they met it up to 100 s apart, and each was mended by the others first. It failed so in two full runs of three. The pause now follows the quicker of the last two checks, since a store that was frozen for a minute would have checked nothing for a hundred. And in the test, each store now meets its error while the others are paused.
- `TestEncryption` sent a job after freezing the sealers, and never had it accepted. Nothing is admitted with no sealer, which is the likely cause. The job is now sent first.
- Two tests of external storage timed out on their first call to a new database. They were not traced.
- One failure was real: a store read its keyring while its state was being closed, and panicked. No test forces that race.

A later full run had seventeen times as many runnable threads as cores.

| Test | Cause | Now |
|---|---|---|
| `TestScripts/cluster` | Another process took its ports while its cluster was down | The test's own process claims them |
| Two that found a database | `init` gave all its migrations 30 s together | Only the steps around them have that limit |
| The bound on open jobs | Its spare upload was idle for so long that it was dropped, as it should be | It is made last |
| Cached values | A slow write that was sent twice probably landed after the next, which no user of them minds | The interface says so, and the test writes again if it finds the earlier value |
| A limit on the bucket that all share | The scheduler was probably slow at the bucket for real, and so was replaced | Who leads is judged on a simulated clock, and the status on real servers |
