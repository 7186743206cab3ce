# A37: an import had no budget of time

An independent review of the fixes for A16 and A17 found this bug.

**How it showed.** A small file with 2,000 nodes that each reduce one computed constant of four million values kept an import busy for minutes.

**Cause.** Only what an import keeps was counted, and those nodes keep nothing.

**Fix.** An import also counts its work: the bytes of the constants that it reads, the cells of its tables, and the pieces that it tries for step functions. It may do 2^33 units,
and 256 for each byte of the file. The work is counted and not timed, so that every machine takes the same files. The largest count among the importer's ordinary tests is a twenty-fourth of that.

**Test.** `TestASmallFileCannotAskForMuchTime`. It had a limit of 5 s, and now demands the refusal within the first hundred nodes, which does not depend on the machine.

**Cost.** The budget is some tens of seconds on one core, and it is checked between nodes, so one node can pass it. A file that needs more is refused.
