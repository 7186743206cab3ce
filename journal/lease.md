# A majority's lease, and changes that name what they follow

The design is in [docs/design/lease.md](../docs/design/lease.md). This page has the problem, the options and the costs.

## The problem

Release 0.1.0 promised that a gateway and one store could serve a result (promise 44). A gateway and a store that are cut off together hold the same bytes whether the others have died, or have revoked a token or gone on.
So they must answer in both cases or in neither, and [K4](bugs/fixed/K4-a-gateway-missed-a-go-on.md), [U14](bugs/U14-an-old-disk-revived-a-token.md) and [F2](bugs/fixed/F2-a-gateway-that-was-cut-off-took-a-revoked-token.md) followed.
A dozen guards had narrowed them: gateways gossiped incarnations and revocations, `go-on` and `restore` told every gateway, four rules tied a token to a file, and PostgreSQL had a second, uncommitted path for each read.
The requirements ask only for the loss of a minority, so we withdrew the promise.

## Options

| | 500 reads a second: median, cores | Verdict |
|---|---|---|
| No confirmation (0.1.0) | 0.5 ms, 0.24 | Wrong answers |
| Ask a majority for each call (a prototype) | 7.5 ms, 0.50; on PostgreSQL 9.5 ms, 0.76 | Needs no clock, and is fifteen times slower |
| A lease from a quorum's read | not built | One lost store and a restart of another would hide every result, which breaks promise 8. So would each election, for a moment |
| **A lease from any majority, voting or not** | see below | Chosen |

The lease's length trades the time of a revocation against a margin for slow renewals. One second, renewed every 0.3 s as the tokens were read before, leaves 0.7 s for a round trip. We tried no other.

## What it costs

AMD EPYC, four cores shared with other work, two gateways, data in memory. 0.1.0 and this design ran in turn, three times each; the ranges are over those runs. The newer binary has other changes too, none of them to reads.

| | Built-in, 0.1.0 | Built-in, lease | PostgreSQL, 0.1.0 | PostgreSQL, lease |
|---|---|---|---|---|
| 500 reads a second: median, ms | 0.4 to 0.6 | 0.5 to 0.6 | 0.5 to 0.7 | 0.5 to 0.7 |
| p99, ms | 4.6 to 5.3 | 4.1 to 5.5 | 5.1 to 5.4 | 5.0 to 8.1 |
| Gateways' cores | 0.14 to 0.19 | 0.16 to 0.20 | 0.19 to 0.24 | 0.21 to 0.25 |
| Stores' or databases' cores | 0.055 to 0.065 | 0.068 to 0.080 | 0.09 to 0.13 | 0.15 to 0.17 |
| 100 submissions a second: median, ms | 125 to 129 | 124 to 133 | 140 to 215 | 163 to 185 |
| `tenant revoke`, s | 0.25 to 0.35 | 1.28 to 1.32 | 0.58 to 0.80 | 1.42 to 1.46 |
| `model activate`, ms (rule B) | 20 to 24 | 27 to 45 | 29 to 59 | 56 to 150 |
| `/v2/health/ready` beside a paused store | 2.0 s, twice in three | 4 to 7 ms | | |

So the cost in time is a fixed 0.015 to 0.05 cores, and a second for each revocation. A gateway also lists the bucket 3.3 times a second, where it did once.

The cost in availability, from one run each, with a finished result read 20 times a second for 8 s:

| Paused | 0.1.0 | Lease |
|---|---|---|
| Each one store of three | 462 of 462 read | 462 of 462 |
| Two stores of three | 159 of 159 | 15, all in the first second; then 503 |
| The primary, the only standby, or the bucket | 462 of 462, from memory | 13 or 14 each; then 503 |

A gateway that was cut off gave its last result after 0.6 to 0.9 s, held no call for over 1.25 s, and refused at once from 2.0 to 2.3 s on. It answered again 2.0 s after the cut healed, and 0.5 s on PostgreSQL; 0.1.0 took 0.8 to 1.0 s.
A revocation can't become final while any store is down. After a go-on or a restore a gateway's first answer comes 1.25 to 1.55 s later, once.

## What the prototype lacked

- **Tokens with no quorum.** It took only revocations from the lease, and new tokens and limits from the gateway's file. Now a store keeps all its tokens in memory, so no answer rests on that file.
  The file stays for one reason: without it a restore would undo revocations.
- **Limits can't come from the log.** The first plan took every change from unapplied entries, as for revocations. But the state may refuse a change of limits, and a later one is then judged against limits that never were. So only tokens and revocations are taken early.
- **A revocation in one store's log gets 503, not 401**, since another majority may lack it. The gateway then has the stores commit it.
- **Slow databases.** If a commit takes over a second, each lease has ended when it arrives. A call then waits for a renewal that began late enough, renewals overlap so that the wait is short, and a call that has hardly waited is not checked twice.
- **Provers.** A lease of a second would throw away their work at each hiccup. They get the 6 s after which a scheduler resigns anyway, and `prover revoke` waits that out.

## Stores that go back

[F3](bugs/fixed/F3-gateways-saw-the-stores-go-back-and-carried-on.md). The prototype stopped one gateway until it restarted. Three plans fell before any code:

- *Judge the mark in the renewal.* A store that lags would have to ask its leader, so an election would end the lease. And a lease granted just before the stores regain their quorum would let an ID in twice. So the mark goes with every call that needs a quorum, and the renewal only moves it forward.
- *A count alone.* Stores that go back and take new work pass the count again. So the mark has the head's hash too.
- *Take any store's newer mark.* A gateway that had been away would replace its evidence with the forked stores' higher count. So a store sends its own only once it has checked the gateway's.

A gateway can't tell stores that went back to an earlier incarnation from a restore whose counter is lower. That takes a wrong clock, a lost operator's folder, empty disks and no gateway running, and we stop in both cases.

## Rule B: the other changes

[F1](bugs/fixed/F1-an-abandoned-switch-undid-later-ones.md) was the only one that could undo a later change.

| Change | Why a late copy does no harm |
|---|---|
| An acceptance; a segment | It names the active version; its parent |
| Limits | They name the serial number that they follow |
| A publication, a token, a revocation | Those sets only grow, and revoking wins. `tenant revoke` also revokes a token whose `tenant add` was interrupted in that folder |
| A model's files | They are under its commitment, and are checked against it |
| A store's replacement; a step of the keys | A node refuses a lower generation, and a file of keys that lacks a step it has |

## The tests that assumed promise 44

| Was | Is |
|---|---|
| `recovery.py no-quorum` read every result from one store of three | It demands a quick 503 for each, and then reads them all from two, one of which has restarted |
| The checker's `restart-gateways-in-outage` demanded 401 and 403 while no store answered | It forbids going back on either token meanwhile, and demands both once the stores answer |
| The planted bugs `tokens-forgotten` and `token-not-saved` | `no-lease`. `survivor-answers` now disables the lease and the mark too |
| Five tests of reads with no standby or primary, in `store/external` | `TestAPrimaryAloneGrantsNoLease` |
| The tests of the telling of gateways, and of their gossip | `TestAGatewayThatReachesOnlyTheStoreThatIsLeftOutHasNoLease`, `TestAGatewayThatIsLeftRunningThroughARestoreHasNoLease`, `TestAGatewayThatMissedAGoOnGetsNoLease` |
| The tests of the file of tokens, and of asking others for revocations | `TestAGatewayWithAnOldDiskNeverTakesARevokedToken`, `TestAGatewayThatCanSaveNothingFollowsTheTokens`, `TestAnyMajorityGrantsALeaseThoughNoStoreVotes`, and those of `gateway/lease` |
| `TestAGatewayForgetsWhatARestoreUndid`, which demanded F3 | `TestAGatewayStopsStoresThatHaveGoneBack` |
| The second checker excused an interrupted switch for ever | It is excused only until the next is acknowledged |

## What is left

- A store or a prover that starts from an old folder trusts a retired authority until it reaches a gateway. It holds no lease, so the rule can't end that. A gateway with no lease likewise shows its status to a retired admin's token.
- A gateway that has seen nothing can be answered by stores that have gone back, until one that knows better reaches them. A gateway that is killed forgets up to 0.6 s of its mark.
