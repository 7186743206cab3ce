# TL5: A column of one known number marked no other

**Who found it.** An independent test of the clients.

**How it showed.** Every training claim had the country 276. One with 250 got no mark of an unknown category.

**Cause.** A lookup with one key was taken for a test, as for a missing value.

**Fix.** It is a test only if the card maps its key to 1 and all else to 0.

**Test.** `test_a_number_is_unknown_though_its_column_knows_only_one` in `test_categories.py`.

**Cost.** Before trees a card may not show that mapping. A hand-written `LabelEncoder` that tests for one number then lists the others as unknown.
