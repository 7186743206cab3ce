# CL4: a quote joined two claims

An independent test of the clients found it.

**How it showed.** In a TSV with ditto marks, one claim got a later one's values, and those between were dropped.

**Cause.** CSV's quoting made one cell of the lines between two quotes, and the row still had the right number of cells.

**Fix.** One rule serves this and CL5: a line that gives no request of its own must not look like a row. A row of several lines is refused if two of them have the header's number of cells, with a value among those. Counting separators alone would have refused ordinary notes.

**Test.** `TestQuotesJoinNoRows`.

**Cost.** None.
