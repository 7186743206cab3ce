# ACC4. One lost segment hid a job's other results

**Found by** an independent test of the API.

**How it showed.** One of a job's segments was given up. `fetch` and `submit --job` gave none of the 13,616 results that were left, and said "not verified".

**Cause.** The gateway counted the lines to skip only for an expiry, and the client skipped only those.

**Fix.** The refusal has `lost_lines`. The client ends those lines with `ErrLost`, and goes on.

**Test.** `TestEveryCallAgreesOnWhatIsGone` covers it. Before the fixes it failed at its first check of a loss, so it was not seen to fail for each bug alone. `TestLostLinesHideNoOthers` has the client.
