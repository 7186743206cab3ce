# O40: a replacement of the authority replaced nothing

**Who found it.** An independent tester.

**How it showed.** The last replacement was unretired, and the folder was stolen. `keys replace authority` was interrupted, and run again. It exited 0 with the stolen key still in use.

**Cause.** The fix for [O9](O9-running-a-replacement-again-shut-tenants-out.md) took the unretired authority for the interrupted run's own, and finished with that.

**Fix.** The command succeeds only if it has itself made a key. Otherwise it puts the folder's files in order, and refuses as it would have the first time. To record which run made the key would not do, since it may be stolen between the two.

**Test.** `TestRunningAReplacementAgainShutsNoTenantOut` in `internal/node/deploy`. It had required that false success. It now requires that the key changes exactly when the command succeeds.

**Cost.** From the third replacement on, one that was interrupted after it had made its key is finished with `keys retire`, and not by running it again.
