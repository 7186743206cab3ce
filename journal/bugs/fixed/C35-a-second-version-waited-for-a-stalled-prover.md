# C35: one stalled prover had every model refused

An independent tester found this bug in the fix for K17.

**How it showed.** Only one prover of three could hold two versions, and it stalled. Both models were then refused for minutes, and some accepted requests failed, beside two idle provers.

**Cause.** When work is stuck, the scheduler lists fewer versions so that smaller provers can take it. That did not apply to the new bound on the first two versions, nor to a trial that was stuck.

**Fix.** It applies to both.

**Test.** `TestASecondVersionDoesNotWaitForTheOnlyProverThatHoldsTwo`.

**Cost.** The versions take turns while the large prover does not deliver. In the tester's case none fails now, but about 65% are refused, so its script still exits 1. Before the fix for K17 none was refused, since those provers held both versions, beyond their budget.

Those refusals are the price of K17, and are answered busy. To avoid them, different provers would have to hold different versions, where now each holds a prefix of one list. P18 covers a large prover that is banned or never loads.
