# KB8. A cancellation set off the alert for failed requests

**Found by** an independent test of the chart and the alerts.

**How it showed.** Cancelling one job raised `outcomes_total{status="failed"}` by 3,616.

**Cause.** A cancelled line is stored as a failure, and was counted as one.

**Fix.** It is counted under `status="cancelled"`.

**Test.** The cancellation in `test/jobs`.

**Cost.** None.
