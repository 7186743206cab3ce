# SC7. Refused jobs kept their room

An independent test of the scheduler had a tenant that was over its rate send a job every 4 s. Another tenant's was refused in an idle cluster.

**Cause.** The scheduler kept an admitted job's room for 15 s, and a gateway that then refused the job never said so.

**Fix.** The gateway gives the room back before it answers, whatever the reason for the refusal.

**Test.** `TestAJobThatIsNotRecordedGivesItsRoomBack`.

**Cost.** Beside a scheduler of 0.2.0, which lacks the call, such a refusal takes a second longer.
