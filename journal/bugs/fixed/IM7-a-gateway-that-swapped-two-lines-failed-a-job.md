# IM7: a gateway that swapped two lines failed a job

An independent test of the clients found it.

**How it showed.** One of two gateways swapped two true lines, and about half of the runs exited 1.

**Cause.** With only a digest of the lines, that shows at the last one, and was taken as final.

**Fix.** `Outcomes` ends with `ErrOtherLines`, and its next call begins at another gateway. `submit` and `fetch` try each gateway once.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/AGatewaySwapsTwoLines`.

**Cost.** None.
