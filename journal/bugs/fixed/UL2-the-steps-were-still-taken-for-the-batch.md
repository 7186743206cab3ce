# UL2: The steps were still taken for the batch

**Who found it.** An independent test of the clients.

**How it showed.** A sequence-first LSTM that ends in a flag was prepared with no history in 7 of 10 tries. So was a transformer whose samples were zeros.

**Cause.** TL1's fix took the first axis along which two samples kept their results. Two samples with no flag keep them along any.

**Fix.** `layout.py` converts the model with two rows along each axis, and takes the one whose rows no node mixes. Samples decide only for a graph that is too irregular for that, and only if they differ in their results and leave one axis. The rule for mixing now knows convolutions, pools, `LogSoftmax` and unit rows.

**Test.** `test_the_batch_is_found_though_the_samples_show_nothing`.

**Cost.** A model with several open dimensions is converted once more for each that is tried.
