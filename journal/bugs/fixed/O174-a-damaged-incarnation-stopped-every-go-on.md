# O174. One flipped bit in an incarnation's object stopped every go-on

An independent tester found this bug.

**How it showed.** `fsck` found no damage. `store go-on` closed the database, and then failed each time with no advice.

**Cause.** Only a go-on read that object.

**Fix.** Since [O170](O170-a-lost-incarnation-stopped-the-cluster.md) it has a copy, from which `status`, `fsck` and `store go-on` make it again. If both are damaged, all three say so, and what to do.

**Test.** `TestADamagedObjectOfAnIncarnationIsMadeAgain`, in `internal/storage/store/external`.

**Cost.** None but O170's.
