# The regulator's folder showed which values of a claim were out of range

**How it showed.** After an interrupted run, `acceptances.jsonl` had the claim's `saturated` list.

**Cause.** `submit` kept the whole body of each 202.

**Fix.** The client keeps only the signed note, and what names the request. See [Y4](Y4-acceptances-were-lost.md).

**Test.** `TestOnlyTheSignedPartOfAnAcceptanceIsKept` in `internal/tool/submit`.

**Cost.** The lines of the file have other fields.
