# S72: damage hid a seal from `restore`

**Who found it.** An independent tester, by reading.

**How it showed.** A sealed store had one damaged file. `restore --accept-loss` put an earlier backup in its place, and so took the move back.

**Cause.** The seal was read only from a state that had passed every check.

**Fix.** It is read from whatever can still be opened. A state that can't be opened at all has lost the seal, as an empty disk has, which is part of [X45](X45-stores-that-lack-the-seal.md).

**Test.** `TestDamageToASealedStoreDoesNotLetItBeRestored` in `internal/storage/store/builtin/server`.

**Cost.** None.

**Since then.** Nothing makes a seal any more, and a store that has noted one does not start. The tests are in `sealed_test.go`. See [one-history.md](../../one-history.md).
