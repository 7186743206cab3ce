# DL6: prepare crashed on a table of Arrow

An independent test of the clients found it.

**How it showed.** `TypeError: unhashable type`, as in NL1.

**Cause.** `prepare` read its samples in a way of its own. It also took labelled rows by position.

**Fix.** It uses the one reader ([EL2](EL2-unknown-objects-went-by-position.md)).

**Test.** `test_prepare_reads_its_samples_as_run_does`, and `test_prepare_takes_each` in `make check-frames`.

**Cost.** Labelled rows now give a model its columns' names, as a frame does.
