# L25: another version took the place of a result

An independent tester found this way around the fix for S54.

**How it showed.** A job got results with no log key. The cluster was rolled back and given a new version, and the job was run again with the key. It exited 0, and the new version's receipts had replaced the old ones. With only the old version pinned, refusals replaced the scores.

**Cause.** Only refusals and failures were doubted, and not an acceptance.

**Fix.** An ID has one version for ever. If the network names another than that of the folder's receipt or of the line in the results, the job stops with the evidence in doubt.

**Test.** `TestNoOtherVersionTakesThePlaceOfAResult`.

**Cost.** None.
