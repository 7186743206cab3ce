# A7: preprocessing lost its first stages

**How it showed.** Two inputs were padded to one width, scaled, added and quantized. The model gave [1.5, −0.5, 4, 3] for [1.5, −0.5, 2, 1.5]. Similar files were refused with "bad stage".

**Cause.** `chain` replaced its list of stages when it first met the source. Stages that it had made for a function of padding were dropped, and their numbers then named others.

**Fix.** The list begins with the source's own stages.

**Test.** `TestAFunctionOfPaddingKeepsItsStages`.

**Cost.** None.
