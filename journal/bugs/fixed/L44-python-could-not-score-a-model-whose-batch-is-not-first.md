# L44: Python could not score a model whose batch is not first

**How it showed.** An independent tester prepared and published a model with an input of [5, batch, 3], as PyTorch's recurrent layers have. `run` and `score` then refused every layout of the array.

**Cause.** The package sent each row as a tensor whose first dimension is 1.

**Fix.** If no row has a result, and the refusal names a shape that does not start with 1, the package asks for the model's inputs. It calls again with their shapes if each row differs from those only by dimensions of 1. `prove` and `verify` do the same.
Asking first would have cost every ordinary call an import, or a call to the network.

**Test.** `test_each_claim_has_a_row_whatever_the_shape_of_its_input`, in `python/tests/test_models.py`.

**Cost.** Such a call is made twice. The first records nothing.
