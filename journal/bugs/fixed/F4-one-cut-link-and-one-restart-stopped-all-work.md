# F4. One cut link and one restart stopped all work

**How it showed.** Two of three stores could not talk, and the third restarted. It reached both, but nothing was accepted until the link healed.

**Cause.** A restarted store votes only once it has joined, which takes a leader, or has been chosen in a round, which took too few voters. Two voters were enough by count, and could elect nobody.

**Fix.** A store that sees a majority of voters with no leader for 5 s convenes a round, which chooses the best log and the convener. A round is safe at any time, and with any bare majority that has the best log.

A prototype held an ordinary round. That prefers the later logs, which are those of the two that can't talk. It also went by `Led`, which is false while a voter settles, so it could have interrupted a long settling for ever.
The report now says `Leaderless`, and the wait doubles with each round, since elections on slow disks take longer.

**Test.** `TestOneCutLinkAndOneRestartStopNothing`.

**With an empty disk.** An independent test showed that such a store could not be chosen, so all work still waited for the link. The round now chooses it too, if a majority have logs. It copies the archive and the best log's state first, as in a pact.
That is safe for the same reason: any leader needs the best log's vote. `TestOneCutLinkAndOneEmptyDiskStopNothing` shows it on real stores, and `TestARoundThroughAnEmptyStoreLosesNothing` in the model. Work waits for that copy.
