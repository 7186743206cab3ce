# NL2: an expired job hid its file's others

TC4's fix left it.

**How it showed.** A file was cut into several jobs, and the first had expired whole. `fetch` stopped, and kept nothing of the others.

**Cause.** A job's remainder stood only if it had a result.

**Fix.** It may have none. Its lines are then written as expired, unless that would replace a result. If no job has a result, the expiry is the run's error, as before.

**Test.** `TestAnExpiredJobHidesNoOtherOfItsFile`.

**Cost.** None. Only the folder that sent the file knows how many lines the expired job had. Any other still refuses, and says to fetch the others by their own names.
