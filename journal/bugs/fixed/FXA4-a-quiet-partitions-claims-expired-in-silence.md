# FXA4. A quiet partition's claims still expired in silence

**Found by** an independent test of the fix of [CLI19](CLI19-deleted-claims-were-skipped-in-silence.md).

**How it showed.** Forty claims expired unread, and the dead letters named 18.

**Cause.** A partition had no offset until its first claim was read, so there was nothing to compare its start with.

**Fix.** A relay commits the start of each partition that it is given with no offset.

**Test.** The step "claims expire unread" of `TestHistories` now adds a partition first. The finder's script failed before, and passes.

**Cost.** Two calls at a group's first start.
