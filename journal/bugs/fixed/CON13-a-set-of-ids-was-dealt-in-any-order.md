# CON13. A set of IDs was dealt to the rows in any order

**Found by** an independent test of 0.3.0's clients, as a lead.

**How it showed.** With `ids={"a", "b"}` in Python, a claim could get another's ID, and so its score. A frame of one row and column gave the ID `id`.

**Cause.** `ids=` and `salts=` were only iterated.

**Fix.** A set, a mapping or a table is a `TypeError`.

**Test.** `test_what_has_no_order_of_rows_is_refused`, which failed before.

**Cost.** None.
