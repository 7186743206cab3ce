# EA1. A long command did not outlast its authority

An independent test of the operator's tools left this as a lead. A later one showed it as DO1, where the audit called sound segments damaged, and as DO6, where it failed after a new master key.

**How it showed.** `audit --dir` was paused, `keys replace authority` ran, and the audit then stalled. The stores refused its old certificate, while its check that they could be reached read the new one.

**Cause.** Only a process that serves read its `keys.json` again.

**Fix.** `audit`, `backup` and `store migrate` follow that file too, and the audit takes its master keys from it. A keyring that it can't open for five seconds ends it with no verdict, as when it was given the old key by name.

**Tests.** `TestACommandOutlastsAReplacementOfTheAuthority` and `TestAMasterKeyThatIsReplacedMeanwhileIsNoFinding`. On a real cluster the paused audit now ends at once, also after a replacement of the master key.

**Cost.** None.
