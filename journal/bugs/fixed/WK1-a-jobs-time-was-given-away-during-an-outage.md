# WK1. A job's time was given away during an outage

An independent test of [SA11](SA11-a-job-that-could-not-be-read-kept-its-room.md)'s fix failed the bucket's reads for 38 s. Another job was accepted into the first one's time, and the first was late.

**Cause.** Lines that could not be read counted for nothing, and nothing tells a lost piece from an outage.

**Fix.** A job keeps its room until its deadline. A bulk one still claims no memory meanwhile, and has no live or standard work refused.

**Test.** `TestAJobKeepsItsRoomWhileReadsFail`. SA11's two tests now wait for the standard job's deadline.

**Cost.** A job with a lost piece keeps others out until it is due.
