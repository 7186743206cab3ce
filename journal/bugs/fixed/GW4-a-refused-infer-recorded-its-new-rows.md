# GW4. An infer that was refused had recorded its new rows

An independent test of the gateway found it.

**How it showed.** A call was sent again with one more row, after a switch to a version with other outputs. It got 409, and the new row was proved and counted.

**Cause.** The rows' outputs were compared only once they all had results.

**Fix.** The cards of the known rows are compared with the active version's before any row is recorded.

**Test.** `TestRowsThatCouldNotJoinTheKnownOnesAreNotRecorded`.

**Cost.** None.
