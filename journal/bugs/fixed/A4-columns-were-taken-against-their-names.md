# A4. Columns were taken by position, against their names

**How it showed.** A model had the inputs `amount` and `age`. A table headed `AGE,AMOUNT` was scored with the two swapped, with exit 0, as a CSV file and as a data frame. Beside a wide input even exact names were ignored.

**Cause.** Both readers refused a table only if some of its names matched. If none did, or any input was wide, they went by order.

**Fix.** An input of one value always takes the column of its name. The wide inputs take the other columns in order. A column that is named for one wide input, such as `Owed_1`, is refused in another's place. Names are not matched without regard to case, because a guess could be wrong too.

An independent review broke the first fix, which let a model's only input take a column of any name, so that `age` was scored as `amount`. A data frame's column `id` was also taken as a value of a wide input. Both are now refused.

**Test.** `TestRequests` in `internal/tool/csvinput`, and `test_no_column_is_taken_against_its_name` in `python/tests/test_models.py`.

**Cost.** A table whose columns were in the right order under other names is now refused, unless they all belong to wide inputs. The card does not name the values within one wide input, so their order is still the user's to keep.
