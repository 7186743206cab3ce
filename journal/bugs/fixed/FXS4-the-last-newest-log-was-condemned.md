# FXS4. The only store that had not gone back could condemn its own log

**Found by** one failure of `TestTheOnlyStoreThatHasNotGoneBackLosesNothing` on a busy machine. It is a gap in the fix of [STO1](STO1-putting-the-newer-disks-back-lost-accepted-work.md).

**How it showed.** Three stores of four went back to old disks while the fourth was cut off. The fourth came back and stopped the others, as it should. Then it marked its own log as unusable for good, so the cluster waited for a go-on that would lose accepted work.

**Cause.** A store whose digest differs from a majority's asked its leader whether that majority lacked some of its promises. It condemned its log unless the answer was yes, so also if it knew of no leader or the call failed.
By the order of the log's lines, one check had just turned the voter off, which ended the call of a second check.

**Fix.** The store asks a member of that majority, and condemns its log only if the answer is no. With no answer it stops voting, keeps its files, and asks again before it joins.

**What is left.** A voter that is too far behind for Raft still takes its leader's state if that question fails and the download then succeeds. It can't insist on an answer, since the leader may need it for a quorum.

**Test.** The last two cases of `TestDigestsAreDecidedByAMajority` failed before the fix.

**Cost.** If the call fails, a state that is really wrong counts as a log until it is compared again, which is before it answers anything.
