# VC11: a frame's id of UUIDs was refused

An independent test of the fixes to tables found it.

**How it showed.** `prove` raised `TypeError`, and did not name the column. No release had this.

**Cause.** IM4's fix took only strings and integers.

**Fix.** A UUID gives its text. The error for any other type names the column. IDs that repeat are refused, as in a table.

**Test.** `test_ids_come_from_a_column_or_an_index`.

**Cost.** None.
