# Two lanes in the client

## The problem

At 2.7 times the peak, the stores had every live result within seconds, and the slowest 1% of in-line calls then waited 29 s for it. At the peak they waited 1.7 s. The Go client is also what `load`, `submit`, the relay and the Python package use.
[LIM1](bugs/fixed/LIM1-a-client-stays-with-a-starved-gateway.md), [LIM2](bugs/fixed/LIM2-a-client-falls-ever-further-behind.md) and [LIM3](bugs/fixed/LIM3-a-clients-live-calls-queue-behind-its-others.md) showed three causes on one machine. Reading found four more:

- A shared poll that a new member cut short began again at the next gateway, which is in another region.
- A refusal of standard work sent the client's live requests abroad for 3 s.
- So did 85 open submissions, which is 600 a second. That rule was meant for `Submit`'s bytes, and counted `TrySubmit`'s too.
- A new process chose its gateway by chance.

## What changed, and what each part gains

The runs on one machine had three cores for a whole cluster, on a busy host. Old and new clients ran in turn against the same nodes.

**One round trip after the commit.** A 202 says whether its request is in line. Such a request gets a poll at once, on a connection of its own lane. The answer has the seal, once for each client, and the hashes of the log's new entries.
The client appends those to a tree that it knows, so it needs no proof of consistency. With the gateway 50 ms away, from the segment's time to the verified result, in two runs each:

| Median; p99, ms | Before | After |
|---|---|---|
| One call at a time | 155; 161 and 153; 162 | 51; 55 and 58; 70 |
| 200 a second, of 40 tenants | 133; 160 and 114; 133 | 81; 285 and 65; 94 |
| 200 a second, of one tenant | 113; 144 and 128; 163 | 70; 93 and 71; 97 |

The limit is half a round trip, the commit and the seal's verification. Next to its gateway a client gains nothing that we could measure.

**Downloads are bounded by bytes.** In LIM2's run the median wait stays at 7.1 s, which is two of its round trips. It used to grow from 20 to 55 s.

**Windows by tenant and lane.** In LIM3's run no live call is refused, against 61%.

**A race, and the pulse's word.** The near gateway ran for 2% of the time, under 300 calls a second. In each five seconds of the fault, p99 was 0.9 to 1.7 s in two runs, against 5 to 19 s. The two signs were not timed apart.

**A survey, and no last call.** A process that sends one live request first probes all gateways. `submit` also learns that there is no witness while it waits. With gateways 2, 50 and 70 ms away, the medians of 15 and 5 calls were:

| ms | Plain HTTP | `infer` | By gRPC | `submit`: before; after | Python: before; after |
|---|---|---|---|---|---|
| One claim | 230 | 218 | 213 | 501; 305 | 382; 305 |
| 100 claims | 765 | 571 | 597 | 1,127; 910 | 874; 736 |

The first three were given the near gateway, and verify nothing. One call in the first row took 4.6 s. Others did so through plain HTTP and gRPC, and we did not find the cause.

**Short floats.** A claim of 1,000 values takes 11.0 KB, and not 19.7. It takes the client about a fifth longer to encode.

**Python's `run` and `prove`** keep the last file's inputs, so a second call imports the model once: 0.37 s against 0.72 for 45M parameters. The first call still imports it twice.

**Not timed by themselves:** the quarter of the cores that jobs leave to in-line calls, and the holding back of ordinary work by a client that is behind.

At full size, with the gateways' changes too, the time from the commit to the verified result was:

| Median; slowest 1%, ms | Before | After |
|---|---|---|
| The peak | 101; 1,711 | 48; 95 |
| 2.7 times the peak | 522; 29,427 | 105; 256 |

## Options that lost

- **The result on the submission's own call.** The wait reaches the gateway long before the result does, so this would save a call and no time. `Submit` must also return the acceptance first. We did not build it.
- **A proof of consistency in the answer.** A busy client's latest checkpoint has moved by the time that the answer comes.
- **A poll of its own for every live request.** Under overload that would hold a call for each of tens of thousands. So only in-line requests get one, and only for 3 s.
- **Ranking gateways by their calls' mean times.** Stores that stall make the gateway in use look slow, and an unused gateway has no times. A race compares one call at two gateways. We built only that.
- **The first form of the one round trip, with a window of 2 MiB.** It passed every test, and failed LIM2's run at 2.9 seals a second: 22 to 28 s. The connection's window was full. Results then asked again for seals that were on their way, and a time limit cut off the polls that carried them.
  Side by side, a window of 16 MiB had a median of 7.1 s where 2 MiB had 7 to 20. A result now also waits for an answer that has begun.
- **Counting a gateway that lost a race as failed.** That reused the rule by which a failed gateway is tried again. But a liar wins any race, and its false answer then stood without the honest gateway's. `TestNoLieStandsBecauseItWonARace` shows that.
- **Fetching the card while `submit` sends.** For 100 claims it gained 117 ms at 50 ms, and lost 80 near the gateway, which is within the noise. It was not committed.

## What stands in the way

**The client's processor time did not fall.** A lone result took the generator 0.92 and 0.95 ms before, and 0.85 and 0.95 after, with its start. A checkpoint's signature is now checked once for each segment, but there are more polls.
An eighth is the acceptance's signature, and most of the rest is two calls of HTTP/2. No one part is large.

**Most of a generator's time is not the client's.** A line of the 60M model takes the client about 0.15 ms, and `load`'s plain run of the model 0.75. Leaving that check for after the run would make one machine's figures look better than 0.3.0's for no gain, so it stays.

**`submit` and Python start a process for each call**, which costs about 90 ms and new handshakes. For more than one claim `submit` first asks whether the IDs are known.
