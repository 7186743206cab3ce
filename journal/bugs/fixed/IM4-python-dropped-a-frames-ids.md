# IM4: Python dropped a frame's IDs

An independent test of the clients found it.

**How it showed.** A frame with the IDs 1, 2 and 3 was scored as 0, 1 and 2.

**Cause.** `from_frame` set the column aside, and nothing used it.

**Fix.** Without `ids=`, a column or an index named `id` gives them, by the rule for tables.

**Test.** `test_a_receipt_has_the_id_of_its_row`.

**Cost.** A frame with such a column that 0.2.0 scored is scored again, under its own IDs, if it is sent again.
