# O84: a very thin link drops connections

An independent tester found it while attacking the fix for L3.

**How it showed.** On a downlink that the kernel shaped to between 45 and 100 kbit/s, `submit` of 60 claims exited 3 in seven runs of seven. At 256 kbit/s it finished. The fix for L3 had claimed 40, from a relay with no queue.

**Cause.** By the errors and the code, the client's time-outs follow progress, but its transport's do not. It drops a connection that has been silent for six seconds, and gives a dial three. On a full queue TCP's back-off starves a connection for that long.

**A fix that failed.** We allowed a connection forty seconds of silence, a dial fifteen and a handshake thirty, and ran three of the tester's cases. One still exited 3, now because an answer had stalled, and another had 16 of 60 results after three minutes. So those limits are not the whole cause. They are also what tells a frozen gateway from a quiet one, and the longer ones would make that ordinary fault cost up to forty seconds in place of six. We undid the change.

**Measured again**, with shared seals, two gateways over TLS and 60 claims, in one run each. At 100 kbit/s and a queue of 20 KB it finished in 60 s. At 64 kbit/s with 64 KB, and at 45 with 150 KB, it exited 3 because its dials timed out: those queues hold 8 and 27 s.
At 64 kbit/s with 8 KB it had not finished after 170 s and 1.4 MB. Limits that grow only once every gateway has timed out would have to pass 27 s, and would delay the end of every full outage by as much. We did not build them.

**Fix.** The first attempt had probably missed a second cause: an answer counted as stalled below 64 KiB in 15 s, which is 35 kbit/s for each gateway. That is now 4 KiB.
And the client now tells a thin link from a frozen gateway: answers that have begun wait a quarter of a second for their next bytes, three times, one after another. From then on, pings, dials and handshakes get a minute, until a minute has passed with no such wait.

Here `submit` sent 60 claims to two gateways, without TLS, and the kernel shaped its downlink. The answers are 350 KB in all.

| Link, and its queue | Before | Only the smaller step | That, and always a minute | The fix, three runs |
|---|---|---|---|---|
| 100 kbit/s, 20 KB | 51 s | 32 s | 29 s | 29, 29 and 42 s |
| 64 kbit/s, 8 KB | exit 3 | exit 3 | 45 s | 44, 44 and 49 s |
| 64 kbit/s, 64 KB | exit 3 | exit 3 | 44 s | 43, 44 and 44 s |
| 45 kbit/s, 150 KB | exit 3 | exit 3 | 64 s | 64, 64 and 65 s |

**Cost.** While the link counts as thin, a call leaves a frozen gateway after 15 s beyond any time that it asked to be held, in place of 6 s. A gateway that drips its answers, or a client that is starved of processor time, can make the link count so.

**What that left.** A link that is silent for 6 s before any answer has come looks just like a frozen gateway. [DL3](DL3-a-job-never-saw-that-its-link-was-thin.md) fixed that.

**Tests.** `TestAThinLinkMayFallSilentForSeconds` fails without the fix, and `TestOnAFastLinkASilentGatewayIsLeftInSeconds` holds the 6 s. `TestAnAnswerMayComeInBurstsSevenSecondsApart` shows what was left.
