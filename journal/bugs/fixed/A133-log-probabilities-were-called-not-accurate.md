# A133: accurate classifiers that end in LogSoftmax were called not accurate

**How it showed.** An independent tester prepared a perceptron for digits with a last `LogSoftmax`. After the fix for A93 the report said that its error was 31.8% where a sum is small, though no value was 0.01 off.

**Cause.** A sure class has a log-probability of nearly 0, and the report held those rows to their own size.

**Fix.** An error in a logarithm is a share of the probability already. If the exponentials of an output add up to 1 along some axis, then no score's size counts as less than 1 in that measure. This is read off the float model's outputs, so it does not matter how the graph is written.

**Test.** `test_a_sure_class_is_not_held_to_the_size_of_its_log_probability`.

**Cost.** None. The tester also saw the same weights with a `Softmax` go from 8 bits to 16 with split products. That is the price of a bound in place of an estimate (A94), and it stays. `bits=` avoids it.
