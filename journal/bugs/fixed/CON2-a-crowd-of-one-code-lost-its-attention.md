# CON2. A crowd of one code lost part of its attention

**Found by** an independent test of the clients.

**How it showed.** A head pooled a claim's codes by a softmax, with `max_length=4096`. Claims of thousands of one code were off by up to 17% of the spread, with no mark.

**Cause.** A query's weights are whole numbers that add up to at most 23,000. Equal keys are all rounded alike, so 3,834 of them have only five sixths of that.

**Fix.** With a `max_length` over 575, `scaled/crowds.py` marks a result if any query's weights are 2.5% short. A head that pools by a softmax also computes its sum again, to 28 bits, and is marked if its greatest weight is 2.5% off. That finds a crowd whose weights are all rounded to 0.
Dividing by the real sum would not. Finer weights would need another protocol, since Lemma 11 holds them below 2^15. `prepare` also tries one token at the greatest length.

Within attention the second check would cost as much as the softmax, and is left out. So beside a dominant key, a crowd of n equal keys can still lose up to n / 46,000 of one head's weight with no mark. We have not seen that in a model.

**Test.** The class `Crowds` in `test_unseen.py`. That failed before the fix.

**Cost.** One sum and one lookup for each query and head, only with such a `max_length`. Of the 100 claims that showed the bug, 79 are now marked, and the others are within 2%.
