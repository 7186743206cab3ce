# HS1. A store kept the state that was given up

**Found by** the random histories' search of the raw bytes.

**How it showed.** A store that had missed a restore or a go-on kept its old state as `damaged-state`, for good. That had the keys of tenants who were erased later, and from 0.1.0 their claims too.

**Cause.** A log of another incarnation counted as damaged, and was kept for a post-mortem.

**Fix.** It is deleted once the new state is in its place.

**Test.** `TestAStoreThatWasLeftOutDoesNotTakeOverAtAFullRestart`.

**Cost.** None. A folder that 0.2.0 has left must be deleted by hand.
