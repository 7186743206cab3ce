# G16. An `infer` whose rows stood was told that it was malformed

**How it showed.** An independent review of G7's and P7's fixes found it. A switch fell within a call, and the new version took its first row and refused a value of its second. The first was recorded. Sent again, the call got 400, which says that nothing was recorded.
It still did once a later version would have taken the second row. A version with more outputs gave a 413 in the same way.

**Cause.** Every row was checked against the first row's version, whether it was known or would go to another. And only the first new row was checked against the version that gave them room, though a version may refuse a value as well as a shape.

**Fix.** A known row is not checked at all. Every new row is checked against the version that gives them room, before any is recorded. If a row stands, a refusal of the rest is a 409 that names it.

**Test.** `TestRowsThatStandAreNotCalledMalformed`, `TestRowsThatStandAreNotCalledTooMany` and `TestEveryRowIsCheckedByTheVersionThatIsGivenRoom`.

**Cost.** A malformed call's rows are looked up before it is refused.
