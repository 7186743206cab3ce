# FXM3. A module's rule for one line was lost

**Found by** an independent test of the fixes for modules and transformers.

**How it showed.** Under `if x.shape[1] == 1`, a module added 2 for an amount over 500, which no sample had. Such a claim verified as 1 where the module gave 3, with no mark.

**Cause.** A branch for the length 1 is only tried, as [TXT1](TXT1-a-modules-branch-on-the-length-was-lost.md) says. The made rows had the export's constants, and the export lacks that branch.

**Fix.** `tracing.numbers` notes the single numbers that `forward` computes with. Those that it uses only at the length 1 go into made rows, with their doubles and halves, and the module is refused. This is still a trial: a limit on a scaled or computed value may pass it.

**Test.** `test_so_is_a_rule_for_one_line_whose_limit_no_sample_reaches`, in `make check-prepare`. That failed before the fix.

**Cost.** Two more calls of `forward`, and up to 300 of one position.
