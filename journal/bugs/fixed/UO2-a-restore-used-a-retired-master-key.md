# UO2. A restore put all data under a retired master key

**Found by** an independent test of the operator's tools.

**How it showed.** A new cluster was laid out with `init --from`, and the old one's master key was then replaced. Given the present key, `restore` exited 0. The retired key alone then read a later backup. A restore from an old copy of the folder did the same.

**Cause.** `restore` puts the backup's keyring under the folder's master key, and took the folder's word that this was the present one.

**Fix.** It first asks the backup's revocations, and the folder that the cluster was laid out from, which keys are retired. It uses none of those, and refuses if the folder has no other. The refusal says how to give it one. We did not have the folder adopt the backup's key, since that too may have been retired since.

**Test.** `TestARestorePutsNothingUnderARetiredMasterKey`, in `test/storage`.

**Cost.** None. Release 0.2.0 recorded no retirement, so one of its own is still not seen.
