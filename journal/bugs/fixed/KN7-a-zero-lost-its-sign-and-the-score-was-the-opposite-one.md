# KN7: A zero lost its sign, and the score was the opposite one

**Who found it.** The reference admitted it, and an independent test showed it.

**How it showed.** For `Sigmoid(Clip(claimed / balance))` with a balance of −0, the receipt had 0.9933 and ONNX Runtime 0.0067.

**Cause.** The raw digest takes −0 for 0, so the proof does too. The card's results, integers and choices also lose a zero's sign.

**Fix.** Marking every division by zero would mark each claim whose balance is 0, and those are right. So there are two cases.

- Package `receipt` lists a request's −0 as saturated if its sign would change the codes. That also covers trees and quantized files that are published already. `prepare` gives the card the sign of 1/x for each value whose zero can reach a divisor. This mark is on the request, and is not in the receipt: the receipt is equally that of the request with 0, whose score it has.
- If a divisor's zero may have another sign than ONNX Runtime's for any other reason, a proved guard marks the result (`zeros.py`).

Its ties are [MO3](MO3-round-amounts-fell-into-the-wrong-band.md).

**Test.** `test_a_divisor_of_zero_has_the_right_sign_or_is_marked` in `test_misreadings.py`, and `TestANegativeZeroIsListedOnlyIfItsSignWouldChangeTheCodes`.

**Cost.** One more code for each such value.
