# UL5: columns swapped a file's own names

A second independent test of the clients found it.

**How it showed.** The file named `amount, days`, and was published with `days, amount`. A correct table scored 100 in place of 5.

**Cause.** TL8's check looked only at inputs of one value.

**Fix.** No name that the model has may move to another place.

**Test.** `test_trees_get_names_from_the_file_or_the_option`.

**Cost.** To correct a file's own order, change its metadata.
