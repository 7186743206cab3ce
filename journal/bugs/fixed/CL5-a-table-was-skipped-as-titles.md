# CL5: a table was skipped as titles

An independent test of the clients found it.

**How it showed.** Of two joined exports, the first was dropped, and `submit` exited 0.

**Cause.** A title was refused only if it was a valid claim under the later header and separator.

**Fix.** The rule of CL4. Each line above the header is read with every separator. It is refused if it has two values, one of the header's names, or one value and the header's width. A second header with its names in another order is refused too: a model of strings had scored it.

**Test.** `TestNoRowPassesForATitle`.

**Cost.** A title with two cells that are numbers is now refused, with its line.
