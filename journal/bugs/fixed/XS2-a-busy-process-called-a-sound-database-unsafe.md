# XS2. A busy process called a sound database unsafe, and filled its log

Runs of `make test` on crowded cores found it.

**How it showed.** `TestAStandbyThatAnswersAtOnceIsSeen` failed with "the database could lose a commit". In the same run of the tests, a deposed primary of `TestShortRunOnExternalStorage` never rejoined, since the write-ahead log that it needed had been removed.

**Cause.** A role without `pg_read_all_stats` must see a commit wait for a standby. The watching session looked for about a millisecond, and then waited for the process to ask again. A process that seldom had a core left the commits unwatched nearly all the time. Each failed try then padded the log with 16 MiB, which is what [R1](R1-a-gateway-stayed-down-after-a-failover.md) had left. A short run beside six busy loops on four cores wrote 26 MiB before the fix and 9 after it, and Patroni keeps 128. So the padding is the likely cause of the second failure too, but its logs were not kept, and it did not repeat.

**Fix.** The watch is sent first, and runs in the server while the commits are made. The first four commits are empty. Once padding has been in vain, the process pads nothing for a minute. The guide advises a `wal_keep_size` of 1GB, and the checker's Patroni has that. No check or limit of the checker has changed.

**Test.** `TestAWaitIsSeenByAProcessThatSeldomRuns` and `TestCommitsThatDoNotWaitDoNotFillTheLog`.

**Cost.** The watching session keeps a core of the database busy until it sees the wait, as a rule for one flush. A role with the grant pays nothing.

Four callers committed for 15 s on four cores. The median commit went from 4.7 to 5.2 ms, in one run each. Beside 56 busy loops it went from 20 and 24 ms to 33 and 36, while the log shrank from about 10 MiB to 0.6. Those figures include EX7's check of the senders.
