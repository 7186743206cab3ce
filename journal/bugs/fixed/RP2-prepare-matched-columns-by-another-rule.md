# RP2: Prepare matched columns by another rule

**Who found it.** An independent test that rebuilt situations from other projects' reports.

**How it showed.** `prepare` refused frames that `run` takes: names in capitals, or a column of IDs.

**Cause.** It had its own matching, which was exact.

**Fix.** It uses that of tables, and leaves out a column `id` if the model has no room for it.

**Test.** `test_samples_are_matched_as_any_table_is`.

**Cost.** None.
