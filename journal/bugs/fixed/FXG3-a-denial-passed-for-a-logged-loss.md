# FXG3. A denial passed for a logged loss

**Found by** an independent test of the fixes for lost outcomes. [ACC3](ACC3-one-lost-outcome-stopped-a-whole-file.md)'s fix caused it, and no release had it.

**How it showed.** Nothing was lost, and a proxy answered `outcome_lost` for an accepted request. `submit --log-key` wrote the claim down as lost, and asked for another ID. Release 0.3.0 stops with "not verified".

**Cause.** The client checked nothing of a loss, so any denial could be made in those words.

**Fix.** `GET /v1/loss` gives the inclusion file of the latest notice of a loss. A client with the log's key requires that notice to be in its own history, and no earlier than the acceptance. Otherwise it stops as before.

**Test.** `TestALossThatTheLogLacksIsADenial` failed before the fix. `TestSegmentsGoAndComeBack` now gives `submit` the key, on both kinds of storage.

**Cost.** One more route, and one call for each client that meets a loss. Tenants learn the numbers of some lost segments.

**What is left.** The notice does not show that this very outcome was in a lost segment, since the leaves are lost with it. If a submission itself is refused, the client has no acceptance's time, and any notice will do.
