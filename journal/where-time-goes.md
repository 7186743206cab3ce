# Where the time goes, at full size

## The question

One machine of 32 cores can run an eighth of the target's peak. What stops the whole of it: 10,000 requests a second, of which 3,000 are in line, from three regions 30, 50 and 70 ms apart?
Which role is busy, which only waits, and what makes the slowest 1% slow? The roles must be on machines of their own for their time to be told apart.

## The method

There were 31 virtual machines with 212 processors, in three regions. Each region had a store of 4, a gateway of 8, a scheduler of 4, a sealer of 8, and five provers of 8. Four generators were next to every gateway.
One task in 200 stalled. The machines were shared, and their traffic went through tunnels that used their own processors.

    sliceproof load --scene in-line --rate 2400 --duration 40s --traces :4318
    sliceproof load --scene in-line --rate 2400 --beside live=600 --duration 60s --traces :4318
    sliceproof load --scene in-line --rate 1 --beside standard=1000,files=2000,bulk=4000 --job-lines 5000 --parts 3 --part K

The first is **in line alone**. The other two together are **the peak**, in which all but the six small versions' requests go to the 60M model.
A request's steps come from the nodes' spans, whose clocks agree within tens of milliseconds. A machine's time is the difference of two readings of `/proc/stat` in the steady part of the run.
"Computing" is user time, "sending" is the kernel's time and so includes the tunnels, and "held back" is time that the host gave to others.

**The limit** of a step is what its round trips or its operations need, if nothing waits for anything else:

| Step | Limit, ms | How it is counted |
|---|---|---|
| Send and record | 57 | A gateway's mean round trip to the leader is 27, and the leader's to its nearest follower 30 |
| Open batch, and waiting for a stack | 0 | These waits only save cost |
| Forward pass and slices | 15 | About 120 core-ms for a small batch, on 8 cores |
| Stack | 90 | 36 units of 190,000 hashes, at 20 core-ms a unit, on 8 cores |
| Seal | 9 | 70 MB of SHA-256 and 350,000 tries of grinding are 70 core-ms, on 8 cores |
| Store | 30 | One round trip to the nearest follower |
| Answer | 28 | Half of a gateway's round trip, and two verifications of 7 |
| **All** | **229** | With the proofs of protocol 8 |

## Before the speed work

This is b047f788, on AMD's Zen 4, in one run of each. Each cell is the milliseconds of a median request, and of the slowest 1%.

| Step | Limit | In line alone | In line, at the peak | The 60M model live, at the peak |
|---|---|---|---|---|
| Send and record | 57 | 303; 419 | 704; 35,555 | 34,837; 60,558 |
| Open batch | 0 | 155; 241 | 129; 2 | 1; 3 |
| Forward pass, slices and joins | 15 | 124; 140 | 1,252; 4,667 | 11,886; 4,090 |
| Waiting for a stack | 0 | 230; 434 | 203; 182 | 243; 124 |
| Stack | 90 | 784; 828 | 939; 1,787 | 1,256; 2,510 |
| Seal | 9 | 334; 452 | 484; 369 | 276; 344 |
| Store | 30 | 243; 268 | 296; 348 | 483; 349 |
| Answer | 28 | 195; 215 | 297; 641 | 317; 722 |
| **All** | **229** | **2,369; 2,995** | **4,302; 43,550** | **49,299; 68,699** |
| Refused | | none | 8% | 19% |

A new scheduler records a request's span again, so "record" at the peak holds all of a request's time under the schedulers before.

| Share of the machines' time | Computing | Sending | Disk | Held back | Idle |
|---|---|---|---|---|---|
| In line alone: provers | 10% | 1% | 0 | 1% | 88% |
| The elected scheduler | 19% | 14% | 0 | 22% | 45% |
| Sealers | 10% | 2% | 0 | 6% | 82% |
| Gateways | 8% | 5% | 1% | 4% | 83% |
| The stores' leader | 11% | 13% | 3% | 11% | 63% |
| The peak: provers | 36% | 5% | 0 | 4% | 56% |
| The elected scheduler | 32% | 14% | 0 | 21% | 32% |
| Sealers | 11% | 2% | 0 | 10% | 76% |
| Gateways | 18% | 10% | 0 | 9% | 63% |
| The stores' leader | 15% | 16% | 2% | 5% | 62% |

**In line alone the wait is ten times its limit, and the machines mostly wait for each other.** Two stacks a second had 36 units each, so one prover worked for 0.6 s while ten had nothing to do.
The scheduler was in region c and the stores' leader in a, which made each of three steps about 0.2 s longer. The slowest 1% were no different in kind: they had just missed a batch and a stack.

**The peak collapsed with more than half of the provers' time idle.** Its rows need about 30 of the 120 processors at the roofline, and 70 at today's cost. It gave 2,650 results a second in its first minute.
A quarter of the other work was refused, and over 15,000 accepted requests were late, by up to 15 s. No result was wrong or lost.

- Tasks took two to seven times their forecast, and 11 a second were copied as stragglers, where 0.4 really stalled. An eighth of the slices' time went to attempts that were cancelled. Ten of the provers had cold keys.
  We guess that an in-line task, which uses few cores, pauses all others on its prover. That was not traced.
- The backlog made `Dispatch` slow, under the planner's lock. The scheduler took that for a starved machine, and handed over. The next one needed 10 s to take over 235,000 requests, and then did the same. **The last requests were last because of those two handovers.**

## After convoys, protocol 9 and chains

This is 00c248d2, on the same kind and number of machines, in one run of each. The stacks' limit is now lower than the table of limits says, since a member takes one or two units and not four: a stack of two on 8 cores needs 5 ms, which makes **144 ms** in all.

| Step | Limit | In line alone | In line, at the peak | The 60M model live, at the peak |
|---|---|---|---|---|
| Send and record | 57 | 167; 203 | 264; 1,261 | 473; 345 |
| Open batch | 0 | 53; 62 | 138; 284 | 500; 1,961 |
| Forward pass, slices and joins | 15 | 109; 126 | 313; 853 | 2,263; 5,104 |
| Waiting for a stack | 0 | 23; 16 | 131; 274 | 26; 31 |
| Stack | 5 | 141; 156 | 231; 644 | 189; 151 |
| Seal | 9 | 154; 141 | 143; 149 | 132; 104 |
| Store | 30 | 149; 251 | 129; 128 | 152; 126 |
| Answer | 28 | 110; 702 | 261; 226 | 280; 92 |
| **All** | **144** | **905; 1,657** | **1,611; 3,818** | **4,014; 7,915** |
| p99 of all requests, s; before | | 1.54; 2.93 | 3.44; 42.3 | 7.6; 68.4 |
| Refused | | none | 2% | 2% |

| Share of the machines' time | Computing | Sending | Disk | Held back | Idle |
|---|---|---|---|---|---|
| In line alone: provers | 11% | 1% | 0 | 2% | 86% |
| The elected scheduler | 27% | 16% | 0 | 14% | 42% |
| Sealers | 31% | 3% | 0 | 7% | 60% |
| Gateways | 19% | 7% | 0 | 5% | 69% |
| The stores' leader | 13% | 20% | 5% | **51%** | 12% |
| The peak: provers | 62% | 6% | 0 | 8% | 25% |
| The elected scheduler | 28% | 15% | 0 | 1% | 57% |
| Sealers | 16% | 2% | 0 | 5% | 77% |
| Gateways | 29% | 12% | 0 | 20% | 38% |
| The stores' leader | 19% | 21% | 3% | **35%** | 21% |

**The peak no longer collapses, and does not meet its waits.** There was no election. Two generators of the other work reported nothing refused or late, with a p99 of 49 s for standard work. The third, whose host held it back for half of the time, was stopped before its report.
The cluster gave 5,400 results a second in the first minute, twice as many as before, and the rest within another. So 120 processors of this kind, which are threads and not whole cores, are too few for a lasting peak.

**In line alone the wait is six times its limit**, and these stand in the way:

| What | Measurement |
|---|---|
| The stores' leader was on a slow machine | Its host held it back for half of the time. Recording and storing took 316 ms, against a limit of 87 |
| A small proof does not spread over cores | A stack of two units and its seal take 295 ms on 8 processors, against 14. [Beyond six threads they get slower](stack-speed.md) |
| **A target that is out of reach multiplies the convoys** | 35 stacks a second, of two units each, where 300 requests a second on one site take 5 or 6. That stored 1.9 KB a result and cost 12.9 core-ms, against 0.4 and 8.5 before. It also loads the leader that was the cause |
| The slowest 1% waited for their answers | 702 ms, against 110. That was not traced |

At the peak the slowest 1% of in-line calls waited 1.1 s before they were sent, and all the refusals were the generator's own: no gateway answered busy. One client keeps at most 256 submissions open with a gateway, and this one stood for 2,000 tenants.
At 0.25 s for each, three gateways take 3,000 a second from it. The next run needs several generators for the in-line calls.
Eight tasks a second were still copied as stragglers, where one stalled. Cancelled attempts took 17% of the provers' task time.

**A region cut off.** The same cluster then had 3,000 in-line and live calls a second beside 3,000 others, and after about 20 s lost the region with the scheduler and the stores' leader. Another scheduler was elected 1.4 s later, and had taken over 22,000 requests after 2 s more.
In-line calls had a p99.9 of 10.1 s, against a limit of 10, and the 60M model's live calls 15.4 s. Nothing failed, was lost or was wrong. The generator refused 17% by that same bound, which two gateways reach sooner, so these waits are of a lighter load than was offered.
One generator saw 47 of its 65,748 results late, by up to 34 s. The other two saw none past 43 s, so we put it down to that generator's host, and did not trace it.

The 10 s of a takeover in the first run were `recoveryTime`, for which a new term reads the lines of the recorded batches. With in-line requests open it now waits for half of their target, and makes the other batches again. That gain was not measured by itself.
