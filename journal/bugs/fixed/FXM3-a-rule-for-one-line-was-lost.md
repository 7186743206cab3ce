# FXM3. A module's rule for one line was lost

**Found by** an independent test of the fixes for modules and transformers.

**How it showed.** Under `if x.shape[1] == 1`, a module added 2 for an amount over 500, which no sample had. Such a claim verified as 1 where the module gave 3, with no mark.

**Cause.** An export follows one branch. Hugging Face's models all branch on the length 1, harmlessly, so [TXT1](TXT1-a-modules-branch-on-the-length-was-lost.md)'s fix could not refuse that branch, and only tried it.

**What failed.** The first fix put the branch's own constants into made rows. That was still a trial. It missed a limit on a scaled value or a product, a table of limits, a branch on a value, and an assertion.

**Elsewhere.** PyTorch may take a size for more than 1, and note no guard. So `if x[:, 5:].squeeze(1).ndim == 2` was lost at the length 6, and likewise at 1 and 2.
The length 0 is refused in every request. Other axes have a fixed size, and the batch is exported with one row, which is what a request is.

**Fix.** The trial is deleted. `tracing.untraced` finds each set of tensor sizes that are 0 or 1 at some length, and the module is traced again at the least such length. For most modules that is the length 1 alone.
`formulas.py` runs that trace and the general one on hashes of what each element is computed from. The module is refused unless the outputs' hashes are equal, and the general program checks all that the other does.
Only these differences are allowed: how a constant is made; moves, views and copies; a reduction or a softmax of one value; a product or a quotient with 1; and causal attention to one key.

Two other designs were weighed, and not built. Marking the length 1 would mark it for every transformer. Comparing two lists of operators would refuse any shortcut, such as `h[:, 0]` for the mean of one line.

**Tests**, in `make check-prepare`.

| Test | Before the fix |
|---|---|
| `test_so_is_a_rule_for_one_line_whose_limit_no_sample_reaches` | 8 of its 10 modules were taken |
| `test_so_is_a_rule_that_pytorch_notes_no_guard_for` | All 3 were taken |
| `test_a_shortcut_for_one_line_that_changes_no_value_is_taken` | Passed |
| `test_the_usual_transformers_are_taken_with_no_mark_at_the_length_1` | Passed |

Small models of 16 families of transformers pass the new check too. The first 150 seeds of `random_modules.py` had no wrong score, and no refusal of a listed kind.

**Cost.** 1.5 s of processor time in 25 for DistilBERT, and under 0.1 s for a model of lines. A branch for one position that agrees with the general one only by other algebra is now refused, and so is one for which the general program has no answer.
With `max_length`, `prepare` now calls `torch.export` itself, so the ONNX exporter's second try, in strict mode, is not made.
