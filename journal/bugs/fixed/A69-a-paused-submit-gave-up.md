# A69: a `submit` that had been paused stopped beside a healthy cluster

An independent tester found this bug at dfa11fa.

**How it showed.** `submit` was stopped for 80 s while it fetched results. In about one run of ten it then exited 3, though no node had failed.

**Cause.** The fetch of a card or a proof had a deadline of 75 s, besides the patience of the call itself, and was not tried again.

**Fix.** Those fetches end as any other call does, once attempts have been failing for the patience.

**Test.** `TestACardIsFetchedAgainAfterAStall`.

**Cost.** Four such fetches run at a time. In an outage, a caller whose fetch is queued behind them is told later.
