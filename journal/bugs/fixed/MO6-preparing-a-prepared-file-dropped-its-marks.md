# MO6: Preparing a prepared file dropped its marks

**Who found it.** An independent test of prepared models.

**How it showed.** After a second `prepare`, 66 of 100 rows of a model that hashes two IDs were wrong and unmarked.

**Cause.** `prepare` dropped `sliceproof.watch`, and with it the guards, which no output reads.

**Fix.** A file that has that entry is refused. Carrying the guards over would serve nobody, since the file can be published as it is.

**Test.** `test_a_file_with_marks_is_not_prepared_again` in `test_misreadings.py`.

**Cost.** None.
