# Running `submit` again took gigabytes if the card was large

**How it showed.** With a card of 1.3 MB, the second run of 4,000 claims passed 3 GiB.

**Cause.** Each receipt repeats the card. Outcomes that existed already were all fetched at once, and each result kept its own copy.

**Fix.** A request that has its outcome keeps its place among the 64 submissions until that has been fetched. The client cuts the card off each answer as soon as it has been read, and results share one copy. Answers that are being read share a budget, as [U7](U7-answers-filled-the-client.md) tells.

**Test.** `TestOutcomesThatExistAreFetchedAFewAtATime` in `internal/tool/submit`, and `TestAHeadIsCheckedAndStrippedBeforeItsProofIsFetched` in `client`.

**Cost.** A resumed run fetches 64 results at a time, which is slower over a long distance. `Wait` for a `Submission` that was saved and read back needs the card.
