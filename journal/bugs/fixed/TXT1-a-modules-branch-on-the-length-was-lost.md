# TXT1. A module's branch on the length was lost

**Found by** an independent test of texts and claims' lines.

**How it showed.** A module cut claims to their first 12 lines with an `if`. With `max_length=32` it was taken, and half of the claims got another score, with no mark.

**Cause.** An export follows one branch. It was compared with `forward` on one sample, repeated, whose maximum is the same at every length.

**Fix.** `tracing.untraced` evaluates every guard that PyTorch noted, at every length. The module is refused if a guard fails at a length from 2 on for which `forward` has an answer. Hugging Face's models all have a guard against the length 1, so that length was at first only tried. Since [FXM3](FXM3-a-rule-for-one-line-was-lost.md), what the module computes there is compared with the export. The samples, each rung of the ladder and made rows now go through the one comparison, within 10^-4.

**Test.** `test_a_branch_on_the_length_is_refused_though_no_sample_shows_it`, in `make check-prepare`. That failed before the fix.

**Cost.** A module that branches on the length is refused even if both branches agree.
