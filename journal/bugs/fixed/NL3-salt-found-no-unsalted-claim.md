# NL3: `salt` found no unsalted claim

An independent test of the clients found it.

**How it showed.** `salt --receipt` found no claim that had been sent with `--no-salt`. Since `verify` takes no table, such a row could not be tied to its receipt.

**Cause.** It always added the key's salt.

**Fix.** It tries each claim as it is too, and then needs no key.

**Test.** `prove.txtar`.

**Cost.** A claim with no ID is quantized twice.
