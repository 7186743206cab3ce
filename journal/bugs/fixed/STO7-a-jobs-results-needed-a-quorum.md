# STO7. A finished job could not be read without a quorum

**Found by** an independent test of the stores. Release 0.2.1 has it too.

**How it showed.** After a full stop, one store of three stayed away. A lone result was served, and a finished job's lines got 503.

**Cause.** A job's record is in the replicated state until it is filed, and reading that needed a quorum. So did reading a filed one.

**Fix.** The record of a job that has ended is final until it expires. So while the quorum is slow, the client asks every store what it knows by itself: from its index, its running voter, or the log that it read when its voter was off.
A majority must answer, and the job must have ended after the last expiry that any of them knows. An open job, a missing one and the list of jobs still need a quorum.

**Test.** `TestAJobThatHasEndedIsReadWithNoQuorum` failed without the fallback.

**Cost.** A store that is not voting keeps the unfiled records of ended jobs in memory. There are usually under 32.
