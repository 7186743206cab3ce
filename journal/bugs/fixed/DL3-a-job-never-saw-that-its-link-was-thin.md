# DL3: a job never saw that its link was thin

An independent test of the clients found it.

**How it showed.** On the three slowest links of O84, `submit --job` of 60 claims exited 3 with nothing verified. A thin uplink stopped a job of 3,000 too.

**Cause.** O84's gauge saw only whole answers. A job's results are a stream. An upload can't be gauged at all: the kernel takes it at once, and the pings then queue behind it.

**Fix.** A stream is gauged within its lines, which a gateway sends whole. And if a call finds every gateway silent or down, the link counts as thin, and the call makes one more round. That covers uploads, and what was left of O84: a link that is full from the start.
O84 had rejected this for its cost, since it would have to outlast a queue of 27 s. The thin link's limits already do.

Two gateways, and a link that the kernel shaped, in one run each:

| Link, and its queue | Claims | Before | Now |
|---|---|---|---|
| down, 64 kbit/s, 8 KB | 60 | exit 3 | 67 s |
| down, 64 kbit/s, 64 KB | 60 | exit 3 | 63 s |
| down, 45 kbit/s, 150 KB | 60 | exit 3 | 84 s |
| up, 64 kbit/s, 64 KB | 3,000 | exit 3 | 117 s |

**Test.** `TestAStreamShowsAThinLinkOnlyByWaitsWithinItsLines`, `TestAnUploadMayKeepItsPingsWaiting`, and `TestAnAnswerMayComeInBurstsSevenSecondsApart`, which was O84's marked test.

**Cost.** If every gateway is frozen, a call gives up later, by up to 15 s for each, or 45 s for an upload. For a minute after such a round, a frozen gateway is left after those times, in place of 6 s.
