# S94. One damaged count let an old copy run

An independent tester found this bug.

**How it showed.** One of a spare copy's three `data/runs` files was empty. `up` ran the spare, an ID got two results, and the live folder was then refused.

**Cause.** A count that could not be read was taken for that of a restored store.

**Fix.** That of [O120](O120-a-copy-with-no-count-never-grows-old.md): such a count is zero.

**Test.** `TestACountThatCannotBeReadClearsNoOldCopy`, in `internal/node/deploy`.

**Cost.** If an only store's count is damaged, `up` refuses until the file that it names is deleted.
