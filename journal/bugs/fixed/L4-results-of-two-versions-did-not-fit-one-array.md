# L4: results of two versions did not fit one array

An independent tester found this bug.

**How it showed.** A switch between two pinned versions fell inside one call of Python's `score`, and the new version had one more class, or other names for its outputs. The call raised `ValueError` or `KeyError`, then and on every repeat. An output that only the new version had was dropped.

**Cause.** `stack` took the first row's names and shapes for all.

**Fix.** An output in which the rows differ is an array of objects, with `None` where a row lacks it, and there is a warning.

**Test.** `test_results_of_versions_with_other_outputs_are_all_kept`.

**Cost.** None.
