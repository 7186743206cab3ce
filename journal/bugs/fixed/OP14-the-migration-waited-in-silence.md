# OP14. The migration waited in silence for a full disk

**Found by** an independent test of the operator's tools.

**How it showed.** One store had no room for its twins. `store migrate` would have waited six hours for it, with the service stopped, and said nothing.

**Cause.** A store answered busy until it had finished, whatever stood in its way.

**Fix.** A store that has an obstacle, a full disk or no quorum, and gets no further for 15 s, answers with the reason. The command names it as one that has missed the migration, and goes on if those are a minority.

**Test.** `TestAStoreThatCannotConvertItsArchiveSaysWhy`.

**Cost.** None.
