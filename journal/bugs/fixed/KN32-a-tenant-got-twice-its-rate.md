# KN32. A tenant got twice its rate

The docs admitted this, and an independent test of the known bugs showed it.

**How it showed.** Under `--rate 20`, a tenant that sent both jobs and lone requests had 38 a second accepted.

**Cause.** Jobs had an account of their own, so that a file would hold up no live work.

**Fix.** Lone requests still have the whole rate, but each one also lengthens the wait for the tenant's next job. So jobs get what is left.
Our first fix counted only the requests that came while a job did, and bursts between short jobs still got 30 a second. The second had a job take a place among the lone requests, which refused one of those.

**Tests.** `TestJobsGetWhatLoneRequestsLeaveOfTheRate` and `TestJobsAndLoneRequestsShareTheRate`, in `internal/role/gateway/rates`. The second's bound rose from 200 to 201, since an older test demands that a job hold up no lone request.

**Cost.** A tenant whose lone requests take its whole rate can send no further job.
