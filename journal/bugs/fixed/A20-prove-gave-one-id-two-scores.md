# A20. `prove` gave one ID two scores

**How it showed.** A file that repeated an ID got exit 0, and two receipts for that ID with different scores.

**Cause.** `prove` never compared the IDs.

**Fix.** It refuses such a file before it writes anything. A request with no ID has its line's number as one, and that is compared too.

**Test.** `cmd/sliceproof/testdata/script/prove.txtar`.

**Cost.** None.
