# A restart while a zone is away

**The problem.** The loss of a zone leaves a bare majority of the stores. If one of those restarted, nobody could vouch for its disk, so all work stopped until the zone was back ([S4](bugs/S4-no-card-without-a-quorum.md)).
[recovery.md](../docs/design/recovery.md#pacts) has the design that we chose. Four or six stores [need no pact](even-clusters.md).

| Option | Outcome |
|---|---|
| Trust a note of a clean stop | Not built. The note may be from an old disk too, and a crash leaves none |
| Take the absent store out of Raft's members | Not built. An old disk brings back an old list. And three of five would then commit on two, which may both lose their disks |
| Promises that expire | Not built at first, since a machine whose clock stops while it is paused could then lose confirmed data. [Added later](#promises-that-lapse), with a second clock |
| Take a refused connection as proof that a guarantor is dead | Not built. A firewall or a proxy refuses them too |
| **Promises in memory, which only their holder releases** | Chosen |

## What the model found

The first prototype had passed five of its six searches. We changed four things in it.

- **A guarantor must say so at Confirm.** The prototype took its word at Freeze. A frozen guarantor then released a store that had yet to be frozen, which committed with the absent store and lost its disk.
  We had not seen this by argument. The model found it after 85,850 states, in a story of 18 steps.
- **Promises are gathered twice.** With five stores, one can promise, restart, and join through another that has yet to promise. We found that by argument, and the model confirms it. The prototype had searched only three stores in full.
- **An empty disk copies the others.** The prototype's round needed logs on a majority, so it still stopped there.
- **A promise is owed to the store that asked for it**, and not to all. So a store that stops cleanly can make the others guarantors at once, and they can still take the absent one back without it.

Thirteen budgets were then explored to the end, from 50,599 to 12,919,779 states and 51 million in all, and none lost an entry. Each loses one when a rule is left out, and nine rules are tried so. A million random schedules lost none.
Three budgets had not ended after 16 minutes and 2 GB. One then lost a write, one a backup and a join, and one a withdrawal, and those are the ones that ended.
The model checks safety only, and has no archives in a pact.

## Real stores

These are the seconds from a store's start until 60 more requests were accepted. Eight drills ran at once on two cores, of a machine whose load average was 75 to 240 on 32 cores. Each range is of two runs and four kinds of restart: a clean stop, a kill, an old disk and an empty disk.

| The zone was | Three stores or five |
|---|---|
| Killed | 2.0 to 3.6 |
| Cut off | 3.7 to 6.2 |

A silent zone costs more because each survey waits 2 s for it. The archives were small. An empty disk holds all work up until it has copied the archive.

## The price

No rule can go on both when a survivor restarts and when the absent store returns in its place, since each would have to assume that the other had not. So a silent store is left in for 30 s.

An older test met that price, and was changed to avoid it. That hid [KN17](bugs/fixed/KN17-a-live-majority-waits-after-a-pause.md), and the change has been undone.

## Promises that lapse

A and B have shut C out, and A then hears no more from B. If A goes on with C, B must no longer vouch for A's restart. No message passes between them, so only time or a third party can settle it.

| Option | Outcome |
|---|---|
| Take a refused connection to B as its release | Not built. A firewall that rejects calls would lose a confirmed request |
| Make no pact for a store that is only silent | Not built. It needs no clock, but a lost zone is usually silent, and any crash would then stop work until the zone is back |
| Let a gateway hold the release | Not built. It needs no clock and sets no limit. But stores would depend on gateways, and a zone often takes its gateway with it |
| Keep the log's position in the host's memory, to tell a crash from an old disk | Not built. It helps only until the host restarts, and an earlier release that ran meanwhile would not update it |
| **A promise lapses 30 s after its last renewal, and its holder gives it up after 25 s** | Chosen |

The holder gives up only a promise that is no longer being kept, as after a restart. It reads the other store's wall clock in each renewal, and again before it vouches. So a clock that stood still is not enough to lose anything. The other's must also have been set back by the same time, to within 25 s, and that store must have lost its disk.

A lapse would gain nothing if the absent stores have stopped, or if the store that promises is about to stop. Those promises are made for good.
What remains is a crash beside a silent zone. A supervisor restarts a process within 25 s, but a host may take longer to boot, and work then waits for the zone.
So it does if the host boots with its clock 25 s off, since the holder can't tell that from a pause of its own machine.
