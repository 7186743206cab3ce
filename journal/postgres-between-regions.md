# PostgreSQL between regions

**The problem.** Every transaction takes the state's row, even to read, so that a deposed primary can't answer. One took four round trips: to begin, to read, to commit, and to see the standby.
It held the row for one of them. So each distant gateway's lease, each look at the head and each standby scheduler's ballot held up everyone for 30 to 50 ms, and the scheduler was wherever it had been elected.

`BenchmarkRegions` has three gateways and three standbys at 0, 30 and 50 ms from the primary, and 150 requests a second. It proves nothing, and 0.1 s of its median is the wait for the next segment.
The standby database and the bucket are near. These are seconds from acceptance to the read segment, on two crowded cores of a Zen 5, in one run each unless a range is given.

| | Scheduler near: p50; p99 | Scheduler at 50 ms | Segments a second at 30 ms |
|---|---|---|---|
| Before | 0.93; 1.80 | 2.64; 3.59 | 3.5 |
| Two round trips for a write, and one for a look (three runs) | **0.53 to 0.55; 0.95 to 1.02** | 1.43; 2.05 | 7.5 |
| Looks in a queue of their own too (e32fc6d7, two runs) | 0.49 to 0.50; 0.83 to 0.85 | | |

The scheduler beside the primary is now elected, so a cluster goes from either figure of the first row to the bold one. The two cuts of the second row were not timed apart.

- **A look sends its commit with its reads**, and judges them afterwards. That raises the counter before the process can refuse a database that came back old, and the counter is what exposes one. So the statement itself requires the server and the counter that the process saw last.
- **The standby is sighted in the same batch**, since the session keeps the position.
- **A queue for looks lost.** It gains a tenth, and doubles the transactions that wait for a slow database's row.
- **A wrong guess:** that a transaction's own time shows the distance. PostgreSQL sends nothing until the batch ends, which includes the standby's round trip. A ping does.

**What stands in the way of one second.** The storage's part alone is about 0.45 s of the median, where the built-in stores' is four round trips. A distant acceptance still holds the row for a round trip.
To end that, a distant gateway must send its requests to one beside the primary, or an acceptance must be one stored procedure, which would be a second copy of its rules.
Several segments in one transaction would gain little now, since the scheduler is near. It stores 21 a second with a bucket 24 ms away.
