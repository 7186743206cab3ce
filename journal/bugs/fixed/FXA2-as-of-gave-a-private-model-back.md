# FXA2. `restore --as-of` gave a private model back to a tenant that had lost it

**Found by** an independent test of the fix of [OPS4](OPS4-an-intruders-limits-passed-as-of.md), which had caused it. No release had it.

**How it showed.** After the backup, a private list was changed from one tenant to another. After the restore the first could use the model again.

**Cause.** An empty list allows everybody, so two lists with nothing in common gave the backup's.

**Fix.** They give a list of one name that nobody can have.

**Test.** `TestTightenedLimitsAllowOnlyWhatBothDo`, which had required the mistake. The finder's script failed before, and passes.

**Cost.** The operator must then name the model's tenants again.
