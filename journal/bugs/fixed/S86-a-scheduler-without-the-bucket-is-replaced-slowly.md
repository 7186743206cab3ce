# S86. A scheduler that has lost the bucket is replaced slowly

It is what was left of [X43](X43-lost-writes-took-twenty-seconds-to-depose-a-scheduler.md).

**How it showed.** If only the scheduler's calls to the bucket hung, a rival took over after 6 to 8 s, and after about 24 s if only its large writes did. No result comes meanwhile. Nothing is lost, and no answer is wrong.

Promise 42 gives about two seconds for a gateway that is killed, and this one is not. But it counts as broken if results stop for much longer while a healthy gateway has a quorum and provers, and they do.

**Cause.** A scheduler yielded only once three probes had failed, and each had 2 s. A large write must be silent for longer before it counts as stuck, and the rival must then make a like one.

**The first half.** A change of scheduler now keeps the provers' work, so a needless one costs under a second, and patience is worth less. A scheduler probes every 0.4 s, and yields once a probe has failed and none has succeeded for 1.5 s.
A rival takes over only if its own last success is under 1 s old, so an outage that all share deposes nobody. That is 2.5 reads of 16 KiB a second for each scheduler, where there was one.

**What does not work.** The rule that a scheduler keeps its office only while it is idle or finishing work can't take the probes' place. By reading: an idle scheduler with no bucket would stay until work came, and would then need the time of the slowest
honest write to notice. A fault that all share would cause one election after another. The tests here forbid both.

**The second half.** A scheduler can't tell a large write that hangs from a slow one for 10 s, but a rival can. The heartbeat now names a write that has taken 3 s, and twice as long as the last one.
A rival makes a like write, and takes over if it began later and ended a second sooner. So the wait is 4.3 s in place of 24, and a bucket that is slow for all deposes nobody.

**Tests.** They are in `internal/storage/store/external/election`, on a simulated clock. On real servers the first of them failed once in a full run: each ballot's transaction took a quarter of a second
on the crowded machine, and that counted against its 3 s. The limits are the same as they were.
