# KN8: a row of a sum and an average was scored

A review of 0.2.0's own notes found it.

**How it showed.** A table had no IDs, and its last row had no label, one column's sum and another's average. It was scored as a claim.

**Cause.** A row of totals had to have nothing but sums and gaps.

**Fix.** It may have averages too. An average is no evidence by itself, since a real claim has one wherever a gap was filled with it.

**Test.** `TestARowOfASumAndAnAverageIsRefused`.

**Cost.** None.

**What is left.** A row with only averages, no label and no ID is the same bytes as such a claim, and is scored as one. A flipped bit in a Parquet file with no checksums gives another sound file, as it does in CSV. Neither can be told from a true file.
