# RPT2. A negative place counted from `max_length`

**Found by** an independent test, from the situation of a public report.

**How it showed.** A head read the state before the first padding, which is at −1 or −2 if there is none. A note one short of `max_length` got another token's score, with no mark.

**Cause.** The plain graph has one length. It counted every negative place from that, and took a fixed place in the second half for one from the end.

**Fix.** The sweep now finds, for any operator, each table that has a row for every position, and from which end each fixed place counts. Such a table's index is counted from the request's own end, and is marked beyond it.

**Test.** `test_a_negative_place_counts_from_the_requests_end` and `test_a_late_place_counts_from_the_start`. That failed before the fix.

**Cost.** A few lookups for each such index.
