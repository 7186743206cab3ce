# Idle provers beside waiting work

## The problem

Two loads missed their targets while half of the machine was idle. Both ran on 32 threads of a Zen 3, with one task in 200 stalling.

| Load | Flags of `bench` | Target, s | p99, s |
|---|---|---|---|
| The brief's | `--model large --provers 8 --rate 400 --duration 60s --faults stall=0.005,hold=120s` | 5 | 8 to 12 |
| The 60M model in line | `--scene in-line --warm-up 8s --duration 20s --beside live=75,files=200,bulk=500` | 2 | 3.2 to 5.5 |

We logged each batch's closing, and each attempt with its prover and its expected time (03acc633). We had guessed at the pacer, at cuts that were too coarse, and at a serial join. It was none of those.

## The brief's load

All of the miss was in the **first** burst. The second, at the same 800 requests a second, had a p99 of 3.6 s.

1. A trial shows about half of what the provers can deliver, and batches of two slices never show more. So the forecast said that no small class could keep up with the burst.
2. A batch then stayed open to grow, for 2.5 s and to 1,860 requests, with every prover idle at the end.
3. Two batches of 1,024 rows closed together. The forward pass's tasks of 0.2 s made the free provers look as busy as those with a slice of 1 s, so slices shared provers and took 2 s.
4. By then some tenants held more than their share, and overflowed. The slowest 1% waited 2.3 s for their joins and 3.1 s for a stack.

The simulator shows the same on provers that are 0.4 as quick as a Zen 5. These are the median and the worst p99 of 12 seeds, over one burst unless two are named.

| Rule | p99, s | Verdict |
|---|---|---|
| Before | 7.0; 13.7 | |
| Judge whether a class keeps up by the sum of the provers' speeds (two bursts) | 6.1; 6.7 | It still waits beside idle provers |
| Never grow for throughput (two bursts) | 4.7; 5.3 | On real provers that had fallen behind, it closed 256 rows every 0.3 s, and fell further behind |
| **Grow only while the provers have a batch's worth of other work** | 5.3; 6.0 | Taken |
| That, and **a task counts by its length** | 4.8; 6.8 | Taken, but only in placing a live slice of a batch with fewer slices than there are provers |
| Those, and locality yields to an idle prover (70434c93) | 4.7; 5.6 | Left out, see below |
| Those three, and an overflowed batch hurries its stack (6e362e46) | 4.7; 5.6 | No gain |
| Forgiving the pacer while half of the provers are idle | No change | The pacer held nothing back |

| Real runs, one each | Duration, s | p99, s | Core-ms a result |
|---|---|---|---|
| Before, on a quiet host | 60 | 9.31 | 26.6 |
| Never growing, with the three other rules, on a busy host | 60; 25 | 5.38; 3.66 | 31.4; 30.8 |
| The rule that was taken, with the three other rules | 25 | **3.65** | 26.6 |

The rules as they were finally narrowed were not timed here.

## The 60M model in line

Alone with in-line calls it had a p99 of 1.90 s on a quiet host, before any change. Beside files and bulk work its slices took up to 1.4 s and not 0.45.
Pausing any task counted as cheap, so in-line tasks went where the 60M model's slices were, and paused those. A paused slice then looked cheap to pause for the batch's other slice, which joined it.

**Now an in-line task avoids a prover with a large member of a convoy, and a large member's task counts in full.** Each row is one run. "Withheld" is the core-seconds that the host held back.

| Rules | Withheld | The 60M model's p99, s | In-line calls' |
|---|---|---|---|
| Neither | 30; not known | 3.05; 2.78; 2.52 | 1.12; 1.02; 1.03 |
| The first, and provers' speeds damped | 11 | 2.20 | 0.97 |
| Both, and speeds damped (8753b50b) | 3; 9 | 2.02; **3.74** | 0.96; 1.07 |
| **Both** | 1 | **2.09** | 1.04 |

**So the target of 2 s is still missed, and the runs vary as much as the rules do.** The run of 3.74 s was not traced. Damping showed no gain, and would mislead on provers of different speeds.
All of these builds also had the rule of locality, which was left out afterwards, and counted by length for every task.

With speeds damped, in-line calls alone had a p99 of 0.95 s at 21.6 core-ms, and 0.94 s at 6.0 for 2,400 a second. Beside files, bulk work and a rollout they had 0.96 s, so the earlier 1.10 s was probably its crowded host's.

| Looked at | Why not |
|---|---|
| Four slices and not two | The slices end 0.1 s sooner, and the join takes 0.13 s longer |
| Pausing bulk work inside its loops | A slice of 1,024 rows reaches its next challenge in 20 ms on average, on three cores of a Zen 5 |

## The simulator's tests

Several tests judge one seed's p99, which rests on one or two stalls. Any change to the planner redraws them.

- Two tests of a cheap version beside a flood failed for most seeds, before and after. One had a real cause: a flood's first second does not overflow, so it raised the mean rate, and the other versions seemed quiet for 6 s.
  The mean now leaves out a version whose requests overflow. Over six seeds p99 was 5.3 to 6.8 s, and is 3.7 to 3.8.
- With the rule of locality, the autoscaler's test had a p99 of 5.1 s against its 5, and in-line calls beside a flood 1.175 s against 1.15. We left that rule out, and changed neither test. Its gain was small, but those two failures may have been chance.
- Counting by length for every kind of task had a light tenant refused in world 2697. Counting so for standard slices made the autoscaler's surge pay for 107 cores, against 100. Neither was traced.
  With no counting by length, the new test of a first burst has a median p99 of 5.2 s, and with it 4.8.
- The known bug KN36 now shows in 4 seeds of 45, and in none of the first 16. Its test tries up to 64.

A whole cluster's cold start was not looked at again.
