# UL4: A None was scored as another category

**Who found it.** An independent test of the clients.

**How it showed.** A column was fitted with `None`, and with NaN or imputed blanks. A `None` verified as 0.1 where the pipeline gives 0.9.

**Cause.** The exporter writes that category as `"None"`, and `Gap` looked for it last.

**Fix.** A card can't tell that string from an ordinary word. So a null or an empty cell is refused if its column has `"None"` and another kind of gap. Python's NaN is not `None`, and is filled as before.

**Test.** `TestAGapThatCouldBeNoneIsRefused` and `test_none_is_not_taken_for_another_gap`.

**Cost.** A table with gaps in such a column must spell them out, even if `"None"` was only a word.
