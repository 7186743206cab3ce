# W1: with many versions in use, light tenants were refused beside idle provers

**Who found it.** An independent review of 09d26a3, with long runs of mixed load.

**How it showed.** Forty tenants each used a version of their own, and a seal took 1.2 s. One round of seals takes 48 s, so all of it fits a deadline of 90 s. Yet 92% of the light tenants' requests were refused, and 280 results came of five minutes' load.

**Cause.** The batches' fixed costs alone passed the heaviest tenant's limit. A tenant with one open request held as much as any, so it was refused its second, which would have cost nothing. And once one batch was overdue, all before it closed at once, waited for their seals, and were followed by new batches, so that many versions were in the backlog twice.

**Fix.** Each tenant's first batch is overhead, and the reserve is a share of what the overhead leaves (`headroom/tenants.go`). The limit for light tenants, which keeps the deadline, is unchanged. An overdue batch stays open until its seal is nearly next.

**Tests.** `TestSlowSealsOfManyVersionsShutNoLightTenantOut`, `TestFortyModelsAreServedOnTime`, which now also has a seal of 1.2 s, and `TestFullBatchesDoNotKeepAnOverdueOneFromItsSeal`, in `internal/role/scheduler/plan`.

**Fixes that failed.** The overhead alone left 31% of the heavy tenant's requests refused. Holding an overdue batch for its seal, while full batches still closed, starved it, and accepted requests failed. The third test is for that. We did not keep the provers' and the seals' backlogs apart, since a long proof followed by many short seals takes the sum of both.

**Cost.** With many versions in use the backlog is deeper than it was, up to the same mark as for light tenants. In the first test the seals take 80% of the time, the slowest result takes 73 s, and a few percent of the heavy tenant's requests are refused.

**What was left.** The review's reproduction on real processes, with 16 versions, a gateway of one core and a deadline of 30 s, still has 52% of its requests refused on idle cores. We have not traced that, and no test in the project shows it.

**How it ended.** The cause was that one seal was made at a time: sixteen of 1.2 s fill all that a deadline of 30 s admits. [Sealers](../../roles.md) make many at once. `TestMoreSealersServeMoreVersionsWithinTheTarget` shows it. On real processes a like load had 0.6% refused, from 21%.
