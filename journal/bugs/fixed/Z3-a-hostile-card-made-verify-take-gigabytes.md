# Z3. A hostile card made `verify` take 5 GiB

**How it showed.** A valid receipt of 1.1 MB, whose card had 250 joined outputs of strings, made `verify` print 1 GB and reach 5.1 GiB.

**Cause.** The strings of each output were bounded, but not those of all the outputs together, and a joined output costs no codes.

**Fix.** The bound of 4 MiB is now on their sum.

**Test.** `TestTheStringsOfAllOutputsTogetherAreBounded` in `receipt`.

**Cost.** A model whose outputs' strings could together pass 4 MiB is refused.
