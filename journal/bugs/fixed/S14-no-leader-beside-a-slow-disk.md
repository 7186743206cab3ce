# Beside one slow disk, a crash left the stores with no leader

**How it showed.** One store's fsync took 2.5 s. After the leader was killed and restarted, nothing was accepted for two minutes.

**Cause.** Only a bare majority were voting, so the slow store's vote was needed, and every election was given up before that vote was on disk.

**Fix.** Each election that comes to nothing doubles the time of the next, up to 32 times, and a member does not stand while its own vote is being written. A store with no leader says so in its health. A disk whose every fsync takes longer than a proposal's 7 s still counts as a store that is down.

**Test.** `TestAnElectionWaitsForASlowDisksVote` in `internal/storage/store/builtin/consensus`.

An independent review crashed or restarted stores of three beside fsyncs of 3, 4.5 and 6 s, on a crowded machine. Work went on in all nine runs, after at most 58, 95 and 163 s.

**Cost.** After two split votes in a row, the next election comes later.
