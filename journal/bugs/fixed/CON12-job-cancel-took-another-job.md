# CON12. `job cancel` took a job of another name

**Found by** an independent test of the clients, in stage 1.

**How it showed.** A job had been sent over HTTP as `claims.2027`. `job cancel claims` failed 83,616 of its lines for good.

**Cause.** With no `claims.0`, the command supposed that it had expired, and took every listed `claims.N`. That was the fix of [IM10](IM10-job-cancel-missed-open-jobs.md).

**Fix.** Such jobs count as parts only if the first says that its input goes on, as `submit`'s do, and only up to one that doesn't. Otherwise the command names the job and refuses. A cancel never goes past an input's last part.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/TheFirstJobHasExpired`, which had pinned the old behaviour.

**Cost.** If only an input's last job is left, it must be given by its whole name.
