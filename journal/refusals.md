# Refusing cheaply

**The problem.** On 32 cores, 2,000 refused tenants kept trying at 14,000 calls a second. Up to 36% of the calls got 503, 6 to 9% got no answer, and the gateways took ten cores from the provers.

I scaled that to four cores of a crowded machine, shared by every role and the generator: one gateway, 2,000 tenants, a model of 6M parameters, and bodies of 10 KB. Each figure is from one run, unless two are given.

## The roofline

A 429 says that the ID is free, so it takes the body off the socket, one read of the stores, and one write. A Go server that only discards the body and says 429 took **43 µs** a call here.

| With nine calls in ten refused | The gateway, for each call | The stores |
|---|---|---|
| Before | 349 µs | 67 µs |
| Asking admission before parsing | 160 to 176 µs | 47 to 52 µs |

An accepted request takes about 340 µs, so a refusal now takes about 140, which is three times the roofline. What is left is spread thin: system calls 15%, allocation 10%, and the contexts and timers around the read 10%.

I first meant to remember that a tenant had been refused, and refuse it unread for a second. But its next call may be live, or for another model. A glance at the body finds both, and admission is asked in memory.
That is done only in a flood, so that otherwise a malformed request is told so even when the cluster is busy.

## Fewer calls

Most refusals said to come back in a second. Now each refused tenant has an equal share of 1,000 returns a second. With 4,000 callers who obey, refusals fell from 1,860 a second to 410.
That run allowed waits of 15 s under a deadline of 20 s, and accepted a fifth less. So the longest wait is now a sixth of the deadline.

## No answer

I had blamed the cost. But over HTTP/1.1 every call was answered even before, and over HTTP/2 4.6% were not. Such a connection is charged 512 KiB, so only about 370 fitted, and the other tenants' were closed as strangers'.
Each tenant's first is now charged 64 KiB. One run then had every call answered. In another, 1.6% were not. [Five more causes](#five-more-causes) has the reason.

## Results

| Over HTTP/1.1 | Results a second | 503 or no answer |
|---|---|---|
| Few refused | 1,446 and 1,275 | none |
| 2,000 refused a second, who ignore `Retry-After` | 1,270 and 1,171, or 0.88 and 0.92 of that | none of 287,000 |
| That, and then 6,000 a second, on PostgreSQL and S3 | not compared | none of 187,000 |

[P2](bugs/P2-a-tenants-flood-had-another-refused.md) stays. There one tenant opens more connections than a gateway has memory or files for, and most of its calls still get no answer.
With half of its scene on four cores, 120,000 and 158,000 calls got 429 before this work, and 228,000 and 500,000 no answer. Since, 110,000 to 126,000 get 429, and 1.2 to 1.4 million no answer. The generator sends each such call again at once.
A build with draining and without cheap refusals had 810,000. I did not trace that rise. In no run was the light tenant refused, or accepted work late.

## Five more causes

Here one gateway and its cluster had three cores, and the generator a fourth, while the machine's load average was 30 to 100 on 32 cores. All 2,000 tenants connect at once, from one address and without TLS. Each figure is from one run of 8 to 30 s.

| The flood | Cause | Fix | 503 or no answer, before | After |
|---|---|---|---|---|
| HTTP/2 | The strangers have room for 320 such connections, and each preface closed an older one that had yet to call | Charge for HTTP/2 only after the first call | 14% | none, and 0.05% |
| The same | Probably this: each frame took two turns, of one address's share, and net/http allows a greeting 2 s | A buffer | 0.05% | none |
| Two connections each, as the Go client has | The second stayed a stranger's | Two are cheap | 2.5% | none |
| That, with eight `infer` calls each, and the store paused for 1.8 s | Calls that were being refused filled the budget | A short submission waits for room, and cheap connections may fill all of it | 12% | none, twice. With no pause, 8 of 52,809 |
| HTTP/1.1, four connections each | A newcomer closed one that had yet to call, which then connected again | 2 s to call, from a tenant's address | 62 to 75% | none |

Giving every address that time failed an older test: an honest newcomer then waits longer behind strangers. The cheap connections were then the one bound on memory that [did not add up](gateway-budget.md#adding-it-up-again). The peak in these floods was 1.6 GB.

| A refusal, at the gateway, in µs | `PUT` | `infer`, parsed | `infer`, by its outline |
|---|---|---|---|
| HTTP/1.1 | 185 | 431 | 278 |
| HTTP/2 | 383 | | 503 |

Over HTTP/2 our handler takes a third of that, and net/http's small writes a quarter.

**Results do not keep nine tenths of their rate** on so few cores. With three stores, I raised the refusals from about 500 a second to about 1,700, which for three cores is like 18,000 on 32. In the last 20 s of 30, the acceptances were then 0.73 and 0.61 of before over HTTP/1.1,
and 0.81 and 0.96 over HTTP/2. All 490,000 calls got 202 or 429. Like runs differed by a fifth.

**P2 changed, and stays.** Its million unanswered calls did not recur, even before these fixes. I suspect the last row's loop, since its generator connects again at once.

| On four cores | 202 | 429 | 503 | No answer in 6 s |
|---|---|---|---|---|
| The whole scene, before | 4,689 | 410,198 | 278,127 | 87,169 |
| After | 53,268 | 81,488 | 4,142 | 110,810 |
| Half of it for 35 s, before | 575 | 92,185 | 129,551 | none |
| After | 21,642 | 14,482 | 3,114 | 24,293 |

Refusals used to take the memory that a submission needs, so the provers idled. Now the flood waits for that memory, so far more is accepted, and more of the rest times out.

**T70 and G23** passed twice each on eight cores of an AMD EPYC. But so did release 0.1.0, once each, so this machine can't show that they are fixed.

## HTTP/2's own roofline

The 43 µs above were for HTTP/1.1. So I ran a bare net/http server beside two gateways, all at once on three crowded cores of an EPYC. Each had 2,000 connections of HTTP/2, and refused 1,000 calls a second of 6.5 KB. Each figure is from 8 s.

| | µs a refusal |
|---|---|
| The bare server | 292 and 271 |
| A gateway | 392 and 424 |
| A gateway that holds an answer's frames for a millisecond, to write them together | 405 and 416 |

So a refusal takes 1.45 times what net/http does. I had expected a fifth from joining the writes, and dropped it. Nothing of ours is over a tenth of the profile, so much more would need another HTTP/2 server.

Then a whole cluster with three stores had those three cores, and the 60M model. Its 2,000 tenants ignored `Retry-After`, and sent 400 and 1,310 calls a second in turn, for 30 s each. The second is like 14,000 on 32 cores.

| | Results a second at 400 | At 1,310 | Kept | The gateway, for each further refusal |
|---|---|---|---|---|
| HTTP/1.1 | 195 and 238 | 197 and 206 | 0.93 | 155 µs |
| HTTP/2 | 290 and 196 | 239 and 183 | 0.87 | 255 µs |

Other programs took a tenth to a fifth of those cores, so the ratios are rough. By the last column they would be 0.94 and 0.90. Every call got 202 or 429. So did all 237,000 at 4,000 a second over HTTP/2, with a smaller model and the only store paused for 1.8 s.

## One waits, and the rest are refused

In P2's scene, all of the flood's calls waited for room, for up to 4 s each. But a `PUT` can be refused unread, and that takes no more memory than waiting. So now one of a tenant's calls waits, and its other `PUT`s are refused at their connections' cost.

| On eight cores, of which other programs had three | 202 | 429 | 503 | No answer |
|---|---|---|---|---|
| Before | 130,426 | 59,909 | 4,970 | 94,146 |
| After | 58,577 | 638,270 | none | 37,309 |
| Again | 41,440 | 535,014 | 669 | 100,027 |

The cost is that the flooding tenant has far less accepted, since its refusals now take its share of the core. The light tenant had none refused, and nothing was late.

The flood `puts` of `make check-floods` did not change. There a stock Go client sends 10,000 calls a second over HTTP/2 and TLS, and 95% get no answer.

## What the open floods have in common

In P2, G13, G19 and G23, more comes than a gateway has the time to refuse, and a call waits in one queue with that excess: its tenant's, its address's, its connection's, or the core's.
A refusal can't be had for less than reading the call, and a bare server of HTTP/2 takes 280 µs for that. So one core can't answer 10,000 calls a second by any rule. A rule can only choose whose calls go unanswered, and only once it knows whose they are.

I tried one change for each queue, against a gateway of one core on a crowded Xeon. Each figure is from one run of 25 s. None of the changes was kept.

| Bug, and its flood | The change | Before | After |
|---|---|---|---|
| P2: `puts` | To find the cause, the flood's client gets `MaxConnsPerHost` of 16 | 38,222 dials, and 6% of the calls answered | 463 dials, and 10% |
| G13: `puts-http1` with 15,000 connections, at the newcomer's address | A long lobby lets in its newest, and closes its oldest | The newcomer had 50 of 104 answered, and the flood 7,485 | 43, and 12,120 |
| G19: `proxied`, over HTTP/2 | On a connection that has carried two tenants, a waiting call and its body move into its tenant's memory, and the reads get a share of their own | 43 of 104 unanswered, and a median of 1.6 s | 11, and 0.3 s |
| G23: thirty tenants, on shared connections | The same | None unanswered. The newcomer's worst wait was 4.8 s, and the gateway's peak 241 MiB | None. 8.3 s and 1,395 MiB, and the flood lost 56 connections |

So the stock client does dial for nearly every call, and its tenant's share goes on handshakes. Without them, it is still far beyond that share.

The newest first wastes fewer handshakes on callers who have left. But the flood is turned away sooner too, and comes back, so the newcomer's part does not grow.

The change for G19 helps, but it gives whoever has two tenants' tokens twice the shares, and lets a flood fill memory that it otherwise leaves in the kernel. I did not trace the 11 that were left.
