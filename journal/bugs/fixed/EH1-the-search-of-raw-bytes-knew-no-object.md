# EH1. On PostgreSQL and S3, the search of raw bytes knew no segment

This was a fault of a test. Seed 41012 of the operators' histories showed it.

**How it showed.** After a move from PostgreSQL to the stores, the search said that a retired master key read 30 segments. All had been written before that key was retired.

**Cause.** The search remembers ciphertexts from copies of the storage. A bucket's objects end with a hash, which it did not take off, so none parsed. It took the moved segments for new ones.
Worse, on that storage it had never looked for erased or expired rows, nor for later data under a retired key.

**Fix.** It takes the hash off, and fails if it has nothing to look for.

**A second fault**, in seeds 41020 and 41024. A go-on from a database that is older than a switch and a retirement makes the retired version active. Its weights stay deleted, and `status` rightly says so, and is not `redundant`.
The histories waited for that before they made the switch again. They now allow just that complaint until the switch, and then ask for all.

**A third**, once in seed 42174. Under load, `model retire` was refused while that version had a request open. The histories now try again, as the refusal says. Two more runs of that seed did not meet it.
