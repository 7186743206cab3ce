# CLI19. Claims that the topic had deleted were skipped in silence

**Found by** an independent test of 0.3.0's clients.

**How it showed.** A relay was stopped for longer than the topic's retention. The next one jumped over 30 claims, and said nothing.

**Cause.** The library goes on from the oldest record that is left.

**Fix.** Each batch compares the group's offset with its partition's start. A gap becomes a dead letter that names the offsets, in the batch's own transaction, and a warning.
A partition that has had no claim needs an offset for that: see [FXA4](FXA4-a-quiet-partitions-claims-expired-in-silence.md).
We did not make the relay exit, since the later claims are sound and nothing can bring the others back.

**Test.** The step "claims expire unread" of `TestHistories`, in test/relay. The finder's script failed on the old relay, and passes. No history of the old relay got as far as this step.

**Cost.** A gap is told only when its partition has a later record. One that held only a transaction's marker is told too.
