# BIG1, BIG2, BIG3, BIG5 and KNO26. Past the peak, results were late and live calls were refused

**Found by** [runs on 45 machines](../../past-the-peak.md). A review of the journal found KNO26, which is the same lateness on a stalled host.

**How they showed.** At 2.7 times the peak, results that had been stored within 7 s reached their callers after 90 s (BIG1). Live calls were refused as often as bulk lines (BIG2).
One slow gateway set its region's wait (BIG3), and some provers had no work beside a backlog (BIG5).

**Cause.** Traces put the wait between the commit and the caller. A client fetched four seals at a time (LIM2), and waits that had fallen behind pushed each other's segments out of a gateway's cache. The other three are LIM3, LIM1 and DES8, as far as we can tell.

**Fix.** [Two lanes](../../two-lanes.md).

**Test.** Those of LIM1 to LIM3 and DES8, and `TestReadersThatAreSpreadOverTheLogCatchUpTogether`. On the same 48 machines, 0.3.0 had 67,302 results late and 5,685 live calls refused, and the lanes none of either.
KNO26's own run was not repeated. Nothing was late beside a gateway with a sixth of its time, or at generators that lost 30 to 46% of theirs.

**Cost.** A result at the peak took 9% more processor time, in one run of each.
