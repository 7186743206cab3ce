# KN5. Limits were weaker than revocations

The journal admitted this.

**How it showed.** A lease from the stores that had logged a change of limits, and not yet applied it, lacked that change. A restore also dropped later limits and private lists, unless a gateway's disk had them.

**Cause.** A store can't report limits that it has only logged, since its state may refuse them. A restore kept only revocations.

**Fix.** A change of limits returns once a majority have applied it, and `tenant add --dir` then waits out the leases. Limits are kept wherever revocations are.

If only a stopped gateway has a tenant's latest limits, and they are changed meanwhile, the change still replaces them whole.

**Test.** `TestEveryLaterLeaseHasAChangeOfLimits`, in `internal/storage/store/builtin`, and `TestARestoreGivesNoAccessBack`, in `test/storage`.

**Cost.** `tenant add --dir` with limits takes 1.25 s longer.
