# CLI9. After a rollout, one repeated claim stopped every relay

**Found by** an independent test of 0.3.0's clients. The journal had admitted it (KNO24).

**How it showed.** The relay pinned only the new version, and a producer sent an old claim again. Each relay exited 1 at that record.

**Cause.** The client calls an ID that an unpinned version has accepted unverified, and the relay never blamed a record for that.

**Fix.** That is now the record's own fault, and its dead letter names the version. An active version that is not pinned still stops the relay, since nothing was recorded then.

**Test.** The step "a switch" of `TestHistories`, in test/relay. It failed on the old relay.

**Cost.** If a relay is killed, and the next one no longer pins the version that had accepted its last batch, those claims become dead letters.
