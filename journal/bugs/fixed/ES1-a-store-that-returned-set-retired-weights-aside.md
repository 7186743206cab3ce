# ES1. A store that returned set retired weights aside

A random history once left plain weights in `set-aside`, after a restore and a migration. We traced it by reading [HS3's fix](HS3-an-old-disk-kept-retired-weights.md).

**How it showed.** A store missed a restore or a go-on, and a version was then retired, or encrypted by a migration. On its return the store moved those weights to `data/set-aside/`, where nothing deletes them.

**Cause.** It set aside every model file that the cluster did not name, including those that the cluster had dropped.

**Fix.** The store that it joins also lists the dropped files. Those stay in place, and are deleted as on any other store.

**Test.** `TestAStoreThatWasLeftOutSetsNoRetiredWeightsAside`.

**Cost.** None. A store that returns through a pact's round is not given that list, and a backup does not carry it. Those cases are left to KN11.
