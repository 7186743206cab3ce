# L6: two classes got the labels 0 and 1

An independent tester found this bug.

**How it showed.** A CatBoost classifier of the classes 1 and 2 got verified labels of 0 and 1, so that the label 1 meant the class 2.

**Cause.** ONNX Runtime gives 0 and 1 for two classes of integers that each have weights, whatever the file lists. The importer followed it.

**Fix.** Such a file is refused, since its meaning is in doubt.

**Test.** `TestTwoClassesThatWouldGetOtherLabelsAreRefused`.

**Cost.** Those models must be trained on 0 and 1, or on strings. One that was published earlier is no longer served (L28): its requests are busy, and `status` lists it as refused, with this reason.
