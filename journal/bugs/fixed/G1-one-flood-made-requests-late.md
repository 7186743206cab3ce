# G1. One flood, with no token, made accepted requests late

**How it showed.** An independent review flooded a gateway of one core in thirteen ways: with handshakes, with calls that had no token, with reads and with submissions. Most made a third or more of two light tenants' accepted requests late,
and one cost the scheduler its term. K1 and P2 are the same bug, by way of one tenant's refused requests.

**Cause.** Go shares the cores equally among runnable goroutines, and nothing bounded how many of those the public could wake. The seal, each heartbeat and each step of an honest call waited behind thousands.
So no bound inside a handler could cure it. Nor did a process of its own for the scheduler, which the review imitated.

**Fix.** Package `turns` lets work begin in rounds, with a share for each caller. Every read from a public socket and every call waits for its turn, and so does every handshake at the nodes' own ports.
When strangers hold too much, the oldest of the largest share is closed. A tenant has one body decompressed at a time.

The review's prototype was changed in six ways. A call takes the turn of its own token, and not of its connection. Strangers together have at most half of a round. Short frames are charged one by one.
Handshakes at the public port go in order: with the newest first, a flood from many addresses left 55 of a newcomer's 184 requests unanswered. That alone did not help, since the flood then piled up in the newcomer's share.
So the addresses that tenants have called from have shares of their own, and all 184 were then accepted.

The sixth was for P2, whose flood has 9,000 connections at each gateway and opens another for each that is closed. Nothing was late, but 260 of a light tenant's 368 requests were still busy: accepting connections and closing older ones
waits for no turn, so it slowed the seal, and the forecast left no room. Now a new connection is closed at once if it could only displace one of its own share that is waiting for its turn.
In a smaller copy of that run, with only the scheduler's gateway flooded, the refusals went from 99 of 183 to none of 191. **At its full size P2 was still open**: an independent check found nothing late, but 192 of the light tenant's 318 requests were refused. It also found P10, in which a flood of new connections at both ports made 3 of 17 accepted requests late. There the caller picks the curve of its handshake, but every handshake is charged the same, and those with P-384 took 56% of the core. [P2](../P2-a-tenants-flood-had-another-refused.md) was fixed in part later, and [P10](P10-handshakes-at-both-ports.md) in full. Having the accepts take turns as well did no better, and would delay every address.

An independent review broke the fix with the flood of gzip bodies, each a kilobyte that inflates to a megabyte. Only the kilobyte took turns, so the seal slowed, and 35 of a light tenant's 184 requests were busy, though none was late.
The inflated bytes now take turns too, and none was refused. The same review found G17.

[G13](../G13-newcomers-at-a-floods-address.md) was left too. An honest newcomer at the flood's own address can't be told from it. It was served beside 1,500 handshakes at once, and beside 300 connections of calls with no token. But beside 3,000 new connections,
which is more than a gateway holds, 149 of its 184 were closed, and one that was accepted was seen late. The same goes for a tenant's very first call during such a flood from many addresses.
Gateways of more than one core, and the 60M model, were not tried with this code.

**Test.** `internal/base/turns`, and the files `turns_test.go` of `edge` and `rpc`, end the rounds by hand. `TestAnInflatedBodyTakesTurnsForAllItsBytes` is for gzip. `make check-floods` runs the floods of `test/floods` against real processes.

**Cost.** What a flood sends beyond its share is left unread, so it may time out or be reset in place of being told busy. A tenant whose calls have filled its whole share of the memory gets 503 for the next, unread.
So a client that sent 10,000 a second with no bound had only 359 accepted in 45 s, while the light tenants had all of theirs. Each read, write and call takes one more lock.
