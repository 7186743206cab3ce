# Binding the submitted values

**The problem.** The input commitment covered a request's codes, and many values share a code. An independent review proved a claim for an amount of 20, and the receipt passed `verify --request` with 1,000,000, since both saturate.

**Options.** Proving the quantization would bind the values for everyone, but would put float arithmetic in a circuit. Hashing the JSON would make two spellings of a request differ, and a binary tensor differ from both.
So the raw digest hashes the parsed values, and takes the salt's place in the commitment. No circuit changed. The price is that only someone who holds the request can check that the codes are those of its values.

**What a review changed.** The first design kept the raw digest to answer 409s. But it is all that blinds the commitment, so a reader of the archive could have tested guesses of the codes whatever the salt. The stores keep a hash of it, the fingerprint.
The same review found that Go reads every lone surrogate as one character, and `null` as an empty string, so that two requests could share a receipt. The parser now refuses both.

**Saturation.** The result for such a claim is still right for the model, so it is not refused. An outcome's bytes never change, and no gateway keeps the values. So the warning is in the answer to the submission, and wherever the request is at hand.
