# TXT2. A file of one length was scored without its padding

**Found by** an independent test of texts and claims' lines.

**How it showed.** A transformer that was exported at one length was taken with `max_length`. Unpadded notes then got other scores than the model gives them with its padding, with no mark.

**Cause.** The new file has the original's answers only if padding changes nothing. That was tried only if an input was named like a mask and some sample ended in padding.

**Fix.** `scaled/padding.py` finds how the samples are padded, and on which side. Every request that is compared goes to the original with that padding, and to the new file without it. There is one at each rung of the ladder. Samples that all fill the length are cut. Refusing every such file was simpler, and would have refused those with a mask, which were right.

**Test.** `test_a_file_of_one_length_takes_shorter_requests_only_if_padding_changes_nothing`. That failed before the fix.

**Cost.** None.
