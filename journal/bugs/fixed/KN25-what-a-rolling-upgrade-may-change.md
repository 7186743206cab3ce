# KN25. Nothing checked what a rolling upgrade may change

**Found by** an independent reading of this journal. It says that no rolling upgrade may add a field to the keyring's `Disposal`, and that PostgreSQL has no check that every node knows a new command.

**What is true.** Neither can be shown with any release. The wrapping key covers a fixed list of fields, and a test in package `keyring` fills `Disposal` by reflection to hold it so.
PostgreSQL has no commands. Its nodes share tables, whose migrations must suit the release before, and a state whose unknown fields a trigger keeps.

The gap was that only a rule in CONTRIBUTING.md held a change to that. No test had run two releases together.

**Fix and test.** `TestAnUpgradeFromTheOldestReleaseRollsUnderLoad` builds 0.2.0 from git, and replaces its nodes one by one under requests and jobs, on both kinds of storage.

**Cost.** The tests take about a minute longer, and need the repository's history.
