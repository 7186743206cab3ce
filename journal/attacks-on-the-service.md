# Attacks on the service

An independent review tried to be a stranger, a tenant and a prover with a valid certificate. [SECURITY.md](../SECURITY.md) lists
what it found. These are the numbers, and the choices among fixes.

## A prover that plays by the rules

The drills' provers stall, corrupt and lie at random. One that chooses does far more harm. Simulated: the large model, eight
provers of two cores of which one is hostile, a deadline of 90 s, and 80% of what the other seven can carry.

| The prover | Before | After |
|---|---|---|
| spoils the commitment in one leaf of twenty | 81,920 of 274,251 requests failed, and nobody was blamed | none failed; p99 48 s |
| spoils every one | 195,767 failed | none failed; p99 60 s; it alone is banned |
| tells a new scheduler that it kept every task, and sits on them | 16,384 failed | none failed; p99 66 s |
| offers 16 slots, and is otherwise honest | p99 162 s | 46 s |
| offers 16, and answers one task in four | p99 136 s | 57 s |
| answers every root just before it would be late (four cores, 200 a second) | p99 92 s | 47 s |

**Spoilt commitments.** The scheduler reasoned that a valid proof which reads true commitments writes true ones. But WHIR proves
only that a word is *near* a codeword. Change one leaf of the tree, and unless a query hits it the proof verifies, of the true
values, under a root that no honest neighbour will arrive at (`TestOneMatrixHasManyRoots`). The scheduler then threw away the honest
neighbour until the batch expired. Soundness is untouched: a root still opens one way.

The scheduler can't make the right commitment itself without running and encoding the whole batch. So reader and writer are redone
in turn, and a commitment that two provers have made is believed. Redoing one writer at a time left p99 at 78 s against a prover
that meets its own spoilt commitments. Redoing all of its unconfirmed slices at once, and keeping the reader from it, gave 60.

**Slots.** A task's allowance grows with the tasks that share its prover, which is fair to a crowded machine and a gift to a boaster.
The cap at the median costs a large prover among small ones some overlap, since one task uses all its cores anyway. That was not measured.

**The ratchet.** Late means twice the recent time, and the root always went to the same prover, who so set the recent time: six-fold
within twenty minutes. Passing over the slow prover for just one batch still let it reach four-fold. It is now passed over until
another is slower than expected. Slices, joins and runs are spread over many provers, and the same game on them (four cores) added 3 s to p99 at most.

## Floods

Real: three stores, a gateway and two provers, each with four cores of a busy machine and 2,048 files. The attack lasts ten seconds,
while another tenant submits twice a second. With no attack the gateway takes 2.3 core-seconds and 60 MiB, and a submission 7 ms.

| Attack | Before | After |
|---|---|---|
| 3,000 silent sockets at each store's port, then at its metrics | two of three stores exited; no result was lost | no effect |
| A prover's heartbeats of 130,000 empty items | 32 core-seconds | 2.3 |
| 100 gzip bodies at a time, each of 500,000 numbers | 39 core-seconds, 682 MiB, 142 ms | 12, 317 MiB, 8 ms |
| The same of a million binary values | 42 core-seconds, 1,993 MiB, 592 ms | 10, 404 MiB, 7 ms |
| 8,000 reads at a time | 21 to 389 ms | not addressed |

In two of six runs of the last at 2,048 files, one before the fixes and one after, the attacker's reconnections came so fast that the
other tenant's new connections were closed before they were read. Closing first those of the address that has most would help, and is not done.

One suspicion was wrong: that false boundaries could make an honest prover's slice invalid, and so get it banned. Every step function
covers every accumulator that any bytes can give, so a slice can be proved of anything.
