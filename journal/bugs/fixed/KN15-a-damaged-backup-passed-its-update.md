# KN15. A damaged backup passed its update

**Found by** an independent test of what the project's own pages admitted.

**How it showed.** An update of a backup of over 1 GiB exited 0 over a flipped bit. `restore` then refused it.

**Cause.** An update read only the newest GiB again.

**Fix.** It reads all, and replaces what is damaged or missing. `--reread` is still taken, and changes nothing.

**Test.** `TestACopyMendsAllOfAnEarlierOne`. It replaces a test that required the old damage to stay.

**Cost.** An update takes as long as reading the whole backup, as in 0.1.0.
