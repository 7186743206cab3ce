# DC1. A slow host kept its scheduler in the default layout

An independent test of the core gave the elected scheduler's host a link of 2 Mbit/s, with `init`'s default of two hosts. It kept its office for all 80 s in three runs of four. A light tenant had up to 80% refused, and up to 17 requests late.

**Cause.** [YC4](YC4-a-scheduler-on-a-slow-link-kept-its-office.md)'s fix needs most of the gateways and sealers to be held up. Those on the scheduler's own host never are, so it was two against two.

**Fix.** The scheduler times the same small call to each store, or to the database, and those settle a tie. Leaving out the peers on its own host would not do: from either of two hosts the other then looks slow, and a sound scheduler would give way to the slow one.
In the same scene nothing was then refused or late, and the worst request took 19 s. With the standby's host slow, there was no election.
On PostgreSQL the other scheduler took over within about ten seconds, before the link had been judged full, so no real run has shown the database's vote.

**Test.** `TestOnlyALastingDelayOfMostPeersIsAFullLink`.

**Cost.** Each scheduler makes one more small call a second to each store, or one query. With two hosts, a slow link still goes unnoticed if most of the storage is on the scheduler's side of it.
