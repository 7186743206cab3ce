# MO5: results and audits lost the mark

An independent test of the models found it.

**How it showed.** A marked result's line in `results.jsonl` was like any other, and `audit` said nothing of it.

**Cause.** Only the summary had the marks.

**Fix.** The line has `saturated`. Every kind of audit counts the marked results, and lists the first hundred. An input's marks stay out of the folder, since they tell of the claim.

**Test.** `TestOnBuiltInStores` and `TestOnExternalStorage`, in `test/floats`.

**Cost.** None.
