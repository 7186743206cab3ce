# K57: the checker's restore of wiped stores was refused

`make check-faults` found this bug, which is the checker's.

**How it showed.** Both of its runs ended at the fault `restore-last-backup`. `restore` exited 2 for four minutes, and said to name the stores with `--stores`.

**Cause.** The fix for [O64](O64-restore-claimed-stores-whose-data-was-deleted.md) refuses a store that has no data and whose address is not the host's, since it may run elsewhere. The checker gives each store a network of its own, and runs the command outside them. That fault is not among those of `make test`, so the change went unnoticed.

**Fix.** After wiping every store, the checker names them, as the guide tells an operator to. Its other restore still names none. No limit, timing, load or seed has changed. The command is right to refuse: what it sees is just what it saw in O64.

**Test.** `make check-faults`.

**Cost.** None.
