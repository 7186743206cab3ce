# SA3. One full store that was cut off refused jobs for all

**Found by** an independent test of the stores, by reading.

**How it showed.** One store's disk was full, and it could not reach the other two. A job or a model that was sent to it first was refused as full, though the others had room.

**Cause.** Such a store counts the silent ones as full, and a client takes that answer as final. Only lone requests asked for a quorum first.

**Fix.** A store says that the cluster is full only after a read through a quorum.

**Test.** `TestAFullStoreThatIsCutOffRefusesNothingForTheOthers`.

**Cost.** One such read for each refusal.
