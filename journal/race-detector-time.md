# Why the stores were too slow under the race detector

**The problem.** `make check-race` failed in `store/builtin/server`, on release 0.1.0 too. "A follower hears of every change" sends 400 requests of 150 KiB at once, and allows the stores a minute to accept them.
A request was still told busy after that minute, and three quarters of the run's processor time was in the kernel.

**The cause is the detector.** It keeps two bytes of shadow for each byte, and clears a large allocation's shadow by mapping fresh pages over it. `strace` showed a stream of `mmap` calls of 300 KiB, twice a request's size.
The detector reads a shadow page before it writes it. So the page faults twice, and the second fault interrupts the process's other cores to flush their TLBs, which is dear in a virtual machine.
We counted 200,000 faults a second. In `perf`, 45% of the samples were in sending those interrupts and waiting for them, and 8% in spin locks.
A request is copied whenever it is decoded, and under the detector Pebble also copies each value that it iterates over.

**The fix.** `check-race` sets `GORACE=clear_shadow_mmap_threshold=1073741824`, so the detector clears shadow memory in place. It watches the same accesses. No test, limit or load has changed, and nor has the store.

One binary ran that test on one, three and five stores side by side, on six cores, once each way:

| | Result | Elapsed | User | Kernel |
|---|---|---|---|---|
| By default | failed | 68 s | 83 s | 258 s |
| Clearing in place | passed | 24 s | 59 s | 21 s |

The whole package then passed in 437 s, and no race was reported. Its main process peaked at 8.7 GiB; we have no such figure for the default.
The other three packages of `check-race` passed with the setting too, in a run of their own.

**Left alone.** A client asks one more store every half second, so slow stores each decode the same group. They do not each propose it (`acceptAgain`). We did not measure that share of the work.
