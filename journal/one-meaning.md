# A value means the same by every way in

Go reads files, and Python reads frames. Each had tests of its own, and independent tests found a dozen cases in which they differed, or were both wrong in a list and right in a flat column.

**One file of cases.** [cases.json](../test/tables/testdata/cases.json) has a column for each type, nesting, null and spelling, with the requests that it must give. Go reads it as pandas, Arrow, Polars and DuckDB saved it.
Python runs it on pandas in `make test`, and on the others in `make check-frames`. Its first run found two more faults: Go refused the decimal 12.000 for an integer, and Python crashed on a column of lists of strings.

| Question | Options | Chosen |
|---|---|---|
| One reader? | Have Python write Parquet for Go | No. It would need pyarrow, and a frame's `None` and NaN would become one |
| Where does Python get types and shapes? | Guess and correct, as before. Let the program convert. Ask for the card first | The card. A guess is refused otherwise once its ID is known. Converting in the program would change the derived IDs of calls that 0.3.0 began |
| When are two pinned versions alike? | Compare their descriptions, which had forgotten one field and counted another too many. Convert the claims by each | Python converts by each and compares. Go streams its rows, so it compares the rules for a cell, and checks categories and lengths against each card |
| What is a NaN among pandas' strings? | The table's null. NaN | NaN, since the model's own `predict` takes that frame, and may tell it from `None` |
| How does a file say that it takes a categorical column's values? | A new field of the card. A lookup of the column as it is | The lookup, which [published cards have](categorical-columns.md) |

**What still differs.** Go reads a Parquet column of strings as numbers, and one of numbers as a model's strings, since that is all that a CSV file has. Python refuses both. Neither gives another value.
A bound CSV cell is taken as it is, so pandas' `3.0` and `True` are not the `3` and `true` of a typed column.
