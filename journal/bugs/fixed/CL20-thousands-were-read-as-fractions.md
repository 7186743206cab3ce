# CL20: thousands were read as fractions

An independent test of the clients found it.

**How it showed.** With commas between the cells, `9.500` was read as 9.5, beside `980` and `"0,5"`.

**Cause.** A point between commas was always taken for the decimal mark.

**Fix.** The doubt stays if any cell has a decimal comma or two points, or if a column has both a number like 9.500 and one like 980. Keeping it always would refuse every table of three fixed places. So a table in which every amount is like 9.500, with no other sign, is still read as CSV's convention says.

**Test.** `TestCommasBetweenCellsDoNotSettleTheDecimalMark`.

**Cost.** A small table with only such numbers needs `--decimal point`.
