# DO5. After an upgrade, commands printed the old program

An independent test of the operator's tools found it.

**How it showed.** The new release had another path. `gateway add` and `store replace` said to run the new node with 0.2.0, which the changelog warns against.

**Cause.** Both copy the program from the other nodes' `argv`, which only `store migrate` updated.

**Fix.** Both first update it in the same way, for the nodes on loopback. Only the operator knows where the program is on other hosts, so the guide to upgrading now has that step.

**Test.** `TestANewNodeRunsTheProgramThatAddedIt`.

**Cost.** None.
