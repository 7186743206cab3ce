# NL1: pyarrow's tables and categories were misread

An independent test of the clients found the first fault, and we found the others beside it.

**How it showed.** A table raised `TypeError: unhashable type`. A list of one-row tables went by position. A null in a chunked array of categories was scored as the last category, with no warning.

**Cause.** A table's `columns` are arrays, and not names. Such a chunked array loses its nulls on its way to NumPy.

**Fix.** `from_arrow` makes a data frame of a table, and has Arrow decode the categories.

**Test.** `test_a_table_of_arrow_goes_by_name` and `test_a_null_among_arrows_categories_stays_missing`. pyarrow is not among the tests' packages, so the real one was tried by hand.

**Cost.** A row with such a null now conflicts with its old ID.
