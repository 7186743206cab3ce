# EL1: a labelled row in a list of its own was read by position

We found it by reading, while looking for siblings of YL3.

**How it showed.** `{"x": [[row] for _, row in frame.iterrows()]}` kept the frame's order of columns, and not the model's. A model that takes the shape `[1, 1, n]` then scored other values, with no warning.

**Cause.** Labels were looked for only one list deep.

**Fix.** A list or tuple of one item stands for that item, at any depth. A claim of several labelled rows is a matrix, whose labels name no single value, so it still went by position, until [EL2](EL2-unknown-objects-went-by-position.md).

**Test.** `test_a_row_in_a_list_of_its_own_goes_by_name`.
