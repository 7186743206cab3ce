# O135. A bucket without `incarnations/1` was taken for another cluster's

An independent tester found this bug.

**How it showed.** That object was lost after a go-on. `fsck` found no damage, `status` said not ready, and `store go-on` refused.

**Cause.** The object has no contents, but was the only sign that the bucket was this cluster's.

**Fix.** Any incarnation's name will do, so nothing needs the object any more. If it was the only one, the error names its folder, and `store go-on` makes it again, provided that the bucket has a marker of this cluster's.

**Test.** `TestTheFirstIncarnationsObjectMayBeLost`, in `internal/storage/store/external`.

**Cost.** While the object is missing, each check of health lists that folder.
