# GC1. Both sides won a tie of clocks

**Found by** an independent test of the fixes of DC3 and DC4.

**How it showed.** Three hosts each had a gateway and a scheduler, and the first had PostgreSQL too. Its clock jumped 30 days ahead. Its scheduler kept its office, and dated every later outcome so.

**Cause.** The vote was two to two. The database settled it for one side, and the schedulers and the bucket for the other.

**Fix.** In a tie, a lead of two umpires comes before the storage.

**Test.** `TestAHostHasOneVote`, with the database's host of three.

**Cost.** If two of three hosts and the bucket have one wrong time, it wins.
