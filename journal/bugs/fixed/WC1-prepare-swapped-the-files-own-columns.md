# WC1: prepare swapped the file's own columns

**Who found it.** An independent test of the fixes to models.

**How it showed.** The file named `amount, days`. With `columns=["days", "amount"]`, a correct table scored 5500 in place of 16.

**Cause.** Only the command had UL5's rule. `prepare` writes its names into the file, where the command takes them for the model's own.

**Fix.** `prepare` refuses to give a name that the model has to another value.

**Test.** `test_no_name_of_the_file_goes_to_another_column`.

**Cost.** None.
