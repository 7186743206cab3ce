# TL8: columns swapped inputs that had those names

A later independent test of the clients found it.

**How it showed.** `--columns days,amount` gave the input `amount` the column `days`.

**Cause.** The names were dealt by position.

**Fix.** An input of one value can't be given another input's name.

**Test.** `cmd/sliceproof`'s `TestNoInputGetsAnothersName`.

**Cost.** None.
