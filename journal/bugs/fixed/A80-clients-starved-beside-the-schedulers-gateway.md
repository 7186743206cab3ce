# A80: clients starved beside a healthy gateway, if it was the scheduler's

An independent tester found this bug at dfa11fa.

**How it showed.** Two gateways of three were cut off from the scheduler, and said busy. `submit` got 63 of 1,000 claims through in 100 s. Given only the third address, it took 7 s for all.

**Cause.** The scheduler's gateway asks to be spared, and the client never passed it a refused submission, though the others took none.

**Fix.** It is spared only while some other gateway has taken one of the client's submissions in the last 3 s.

**Test.** `TestTheSchedulersGatewayIsNotSparedIfNoOtherTakesAnything`.

**Cost.** A client that every gateway refuses tries the scheduler's too, once in 3 s.
