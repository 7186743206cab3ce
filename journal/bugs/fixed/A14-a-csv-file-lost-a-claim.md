# A14. A CSV file lost a claim, with exit 0

**How it showed.** A file with no header gave two results for three claims, if its first claim had an empty cell or a space after a comma. In a file of one column a missing value was skipped, so later results belonged to other rows.

**Cause.** The header was tested otherwise than a cell is read, and `encoding/csv` skips blank lines.

**Fix.** A first line is refused if it could be a claim: it names no input and no `id`, and one of its cells reads as a number, or the model takes only strings. One cell is enough, because a first claim such as `NA,2` was lost too. In a table of one column a blank line is refused, the last one included.

An independent review broke the first fix with the first claims `NA`, `NA,NA`, and `x-ray` for an input `x` of strings. Now an input of one value always needs its name, a line that names no input and no `id` may not repeat a name, and a line of strings is a header only if each is its input's name and a number.

A second review lost the first claims `NA,null` and `$5,"1,200"`. A cell that has no letter, or is a common spelling of a missing value, now counts as a number does. What still passes is a line of distinct words where the model takes numbers. That is what a header is, and it could never have been scored.

**Test.** `TestRequests` in `internal/tool/csvinput`.

**Cost.** A header such as `a,2019` or `a,NA` now needs an `id` column or other names. A table of one column can't end with a blank line.
