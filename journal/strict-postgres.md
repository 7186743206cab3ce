# One rule for a durable commit on PostgreSQL

## The problem

0.2.1 let a role without `pg_read_all_stats` run under `synchronous_standby_names = '*'`. Such a role can't see who confirmed a commit, so the code guessed: it watched its own sessions wait, padded the log so that a wait would last long enough to be seen,
knew archivers by name, and asked for a replay when a stranger might have confirmed. Each guess had a hole, and each fix had a bug. [VA3](bugs/fixed/VA3-an-archiver-confirmed-commits-beside-a-standby.md) and [GX1](bugs/fixed/GX1-an-archiver-that-confirms-and-leaves.md) were still open, and each lost accepted requests in a failover.

## The options

| Option | Why not, or what it costs |
|---|---|
| Another guess: list the followers before the wait as well | It narrows GX1's gap and does not close it. Nothing tells VA3's archiver from a standby |
| Always read the commit back from a listed standby | A URL with one address has none to read, and a standby's queries hold up its replay |
| **Demand the grant and named standbys, and look at their positions** | Chosen. Some operators change two settings |

The package went from 1,049 lines to about 715. A commit is one flush and one look at the senders, which is what a role with the grant paid before.

## Choices within the rule

- **A standby that is only next in line does not count.** Under `FIRST 1 (a, b)` a failover promotes `a`, so `b`'s position shows nothing. 0.2.1 let `b` stand in when an archiver had taken `a`'s place, which can no longer happen.
- **A named subscriber is refused.** The prototype ignored it, so under `FIRST 1 (subscriber, standby)` every commit waited until its deadline, with no word of the cause.
- **A named archiver counts**, as before. That is the operator's word, and Barman is set up so on purpose.
- **The refusal names the role.** A login that takes another role needs the grant on that one. A test of evictions found it.
- **Only a database with no standbys is told of `--replicated-disks`.** The prototype suggested that flag to a role without the grant too, and following it would have turned the check off.
- **Patroni's strict mode writes `*` while it has no standby.** Commits waited then, and are now refused until Patroni names one. It would not promote a standby that it had not named, so the earlier answer came too soon.

## Checked

`make run-external EXTERNAL_ROUNDS=2`, on three servers under Patroni: 34 faults in 572 s, 8,373 requests accepted, none lost or failed, and no promise broken.
`TestAnArchiverThatClaimsToReplayIsNoStandby` and `TestSettingsThatHideWhoConfirmedACommitAreRefused` fail on the old package.

| Test that went | Why | What holds its ground |
|---|---|---|
| The two `…WithNoSightOfTheStandby` | Such a role is refused outright | The test of settings, and their twins with the grant |
| `AStandbyThatAnswersAtOnceIsSeen`, `AWaitIsSeenByAProcessThatSeldomRuns`, `TheWatchKeepsNoCoreBusy`, `CommitsThatDoNotWaitDoNotFillTheLog` | They tested the watch and its padding | Nothing is watched or padded |
| `APoolThatSpansTwoPrimariesStartsAfresh` | The watch took two connections, and a commit now takes one | `TheNewPrimaryIsFoundBesideTheOld` |
| `AnArchiverInTheSynchronousPlaceStopsNoCommit`, `AnArchiverGetsNoCreditForAStandbyThatCameAndWent`, `OnlyAServerThatCanTakeOverCountsAsAStandby` | They need `*` or a named subscriber | The test of settings, `AnArchiverOfAnyNameIsNoStandby` and `AFollowerThatTheURLLacksStopsNoCommit` |
