# IM13: A small file took minutes to import

**Who found it.** An independent test of the importer.

**How it showed.** Files of 4 KB and 69 KB were still being imported after 100 s, and a sealer's other imports wait for that.

**Cause.** The budget counted a series as one addition, and six places that fill tables counted nothing, or counted afterwards.

**Fix.** Each function has its own work, and each place asks `affordRuns` first. A search for steps stops once the budget is spent. `Sine` reduces a huge angle in one step, to the same bits. The two files are refused after 0 and 6 s. An import still can't be cancelled.

**Test.** `TestEveryTableIsChargedForItsFunctions`.

**Cost.** A small file whose tables have over 170 million cells of `Gelu` is refused, but those would not fit the budget for memory either.
