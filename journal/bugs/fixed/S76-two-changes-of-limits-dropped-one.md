# S76: of two changes to a tenant's limits at once, one could drop the other

**Who found it.** An independent tester, by reading.

**How it showed.** `tenant add --rate` and `tenant add --models` ran from two copies of the folder. Both exited 0, and the rate was gone.

**Cause.** Each read the limits, changed one, and wrote both. The folder's lock orders only the commands of one copy.

**Fix.** A change names the limits that it was made from, and the stores take it only in their place. Otherwise the command fails, and says to run it again.

**Test.** `TestOfTwoChangesAtOnceNeitherDropsTheOthersLimit` in `internal/admin/access`, and the stores' shared test of tokens, on both kinds of storage.

**Cost.** A change to the tokens has one more field.
