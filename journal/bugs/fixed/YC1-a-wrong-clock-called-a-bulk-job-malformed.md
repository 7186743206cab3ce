# YC1. A gateway with a wrong clock called a good bulk job malformed

An independent test of the core set a gateway's clock past a job's deadline. The answer was 400, where a lone request gets 503.

**Cause.** The deadline was compared with the gateway's own clock. So was the limit of 3650 days.

**Fix.** Both go by the agreed time, and bind only a job that is new.

**Test.** `TestAWrongClockDoesNotJudgeAJobsDeadline`.

**Cost.** None. Such a gateway now answers 503 before it reads a new job's lines.
