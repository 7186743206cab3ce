# TL2: IDs were dropped if the model had an input id

A later independent test of the clients found it.

**How it showed.** skl2onnx declares an input for a column that the pipeline drops. A table's IDs 1, 2, 3 and 7 were then scored as 0 to 3. So were those under NumPy's header `# id`.

**Cause.** A column could not be both an input and the ID.

**Fix.** It can, in tables and data frames.

**Test.** `TestNoIDIsDroppedAndNoIndexIsAValue`. The case "an input id" demanded the old behaviour, and now demands the ID too.

**Cost.** If a model really takes an `id` whose values repeat, the table needs a second column, `ID`.
