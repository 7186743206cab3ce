# P8: under a short deadline, one tenant's flood had a light tenant refused

**Who found it.** An independent check of the promises.

**How it showed.** With a deadline of 15 s, one tenant sent 2,000 requests a second to a cluster that had just started, and another sent 5. A fifth of the second's were refused.

**Causes.** Under a short deadline the slack gives way, both tenants' limits rise to the same depth, and no reserve is left. And a gateway charged a batch's fixed cost against a headroom that already allowed for it, so the first batch closed with three requests and the next had no room.

**Fix.** Beside a single heavy tenant, a light tenant's live request is admitted if its own batch is forecast to be done by 0.86 of the deadline. A version's opening is charged only to the other versions.

**Tests.** `TestBesideAFloodTheReserveGoesToThoseWhoAskForLittle` and `TestABatchsOpeningIsNotChargedTwiceToItsOwnRows`, in `internal/role/scheduler/admission`.

**What is still open.** Over 30 seeds the light tenant now has 2.7% refused, in place of 19.7%. `TestAFloodUnderAShortDeadlineRefusesNoLightTenant` allows 1%, and is still marked as expected to fail. In its first ten seconds the cold provers seem three times as slow as they are, so the planner believes that it can finish 20 requests a second, and that the light tenant's next batch would be late.

Classes did not cure it: four seeds refuse 3 to 9%. The light tenant holds nothing, and passes the flood. But the flood was admitted by the trial's speeds, and by the cold ones it has no slack left for anything to pass it.

**Fixes that failed.** A second trial, a wider choice of steady classes, and keeping a batch open until the next had room, did not help. An extra up to the deadline itself, or for tenants with half as much as the heaviest, left about 1% refused and made some floods late.
The light tenant often holds as much as the flooder, once the flooder's batch is done. So we also had the gateways tell a light tenant by what it asks for, and give it the reserve and the extra. Over 30 other seeds that left 1.1% refused in place of 2.7%,
but 13 seeds were still over 1%, the test still failed, and the cluster accepted 4% less. It was undone.

**Cost.** Such a tenant's requests have less slack than others.

**Traced further.** Three more causes: the trial's keys were taken for the cost of rows; the flood's first fifty requests were split over two lanes, each with its own fixed cost; and a trial that was mostly hashing showed a third of the capacity.
[With those fixed](../cold-start.md) the light tenant has 0.4% refused over 30 seeds, and the four seeds of the test pass. Three of the thirty are still over 1%, in `TestEveryFloodUnderAShortDeadlineRefusesNoLightTenant`.

**A fresh attempt.** In the two seeds that we traced, the light tenant is refused for the second in which its own batch closes, since the next would not be done in time by the cold forecast.
We kept such a batch open while the provers had other work. Of 300 seeds, 35 were then over 1%, in place of 50. That cures nothing, and could hold live batches back in any deep queue, so it was undone.
