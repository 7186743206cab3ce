# KB9. Raising a count replaced that role's pods

**Found by** an independent test of the chart and the alerts.

**How it showed.** `helm template` gave another pod template for each count.

**Cause.** A pod mounted one Secret for each node of its role.

**Fix.** It mounts the Secrets of sixteen, as optional ones, or of the next multiple of sixteen.

**Test.** `TestRaisingACountReplacesNoPod`.

**Cost.** A pod whose own Secret is missing now exits, where it waited.
