# TL1: Prepare took the steps for the batch

**Who found it.** An independent test of the clients.

**How it showed.** PyTorch's LSTM and transformer are exported as [steps, batch, width]. With both dimensions open, a claim of six steps was scored as six claims of one: 0.55 in place of 0.88. The report showed no error, since ONNX Runtime got the same shape.

**Cause.** The first axis that fitted the samples was taken, unless another had `batch` in its name.

**Fix.** If several fit, `layout.py` runs two samples together along each, and takes the one that leaves their results as they are alone. Otherwise the model is refused.

**Test.** `test_the_batch_is_the_axis_that_keeps_samples_apart` in `test_misreadings.py`.

**Cost.** Three more runs in ONNX Runtime for each axis that is tried.
