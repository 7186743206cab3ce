# DES2. One job's missing piece slows every segment

**Found by** a review of the design of 0.3.0. It is open.

**How it shows.** While no store has some open job's piece, each segment is announced about 90 ms later.

**Cause.** One loop advances the archive and fetches what is missing. After a failure it sleeps 100 ms, whatever is committed.
The review also feared that a peer which hangs could hold the loop for a minute. We held back a store's calls to both peers, and it announced a segment within a second, since it asks only the peers that answer.

**What would cure it.** Repair in a loop of its own.

**Test.** `TestAMissingPieceHoldsUpNoSegment` compares times, so it is marked as showing the bug by chance.
