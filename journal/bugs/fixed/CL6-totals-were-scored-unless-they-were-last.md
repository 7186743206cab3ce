# CL6: totals were scored unless they were last

An independent test of the clients found it.

**How it showed.** A subtotal, a total under the header and a footnote were scored. With no IDs, each moved every later result down a row.

**Cause.** Only the last row was looked at.

**Fix.** In a table with no IDs every row is. The last row's test of sums would refuse ordinary tables, such as one that counts 1, 2, 3 in two columns. So a row with no label needs six terms, in sums of at least three that are larger than any of their terms. A later subtotal whose label is not a plain word for a total still passes, as does an average: that is KN8.

**Test.** `TestTotalsAreRefusedWhereverTheyStand`.

**Cost.** A claim with no value at all, or whose first cell says Total, needs a column `id`.
