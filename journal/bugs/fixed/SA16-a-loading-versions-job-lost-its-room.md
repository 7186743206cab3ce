# SA16. A job lost its room while its version was loading

An independent test of the core suspected this from the code, and a simulation showed it. Another job was admitted into the first one's time.

**Cause.** Admission counted a version that was loaded or waited for memory, and not one in between.

**Fix.** It counts every version that some prover can take.

**Test.** `TestABulkJobKeepsItsRoomWhileItsVersionIsLoading`.

**Cost.** None. A new scheduler still has no price for a version until it has been loaded once.
