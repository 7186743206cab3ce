# MS3: A prepared file showed a target encoder's means

**Who found it.** A search for ZK2's mistake elsewhere.

**How it showed.** The card had the mean label of each category, with or without `bits=`.

**Cause.** A `LabelEncoder` of an input went into the card with its values.

**Fix.** Unless the values are whole numbers, the card only numbers the categories, and the proof looks the values up.

**Test.** `test_prepare_keeps_the_means_of_a_target_encoder` in `test_secrecy.py`.

**Cost.** One lookup for each such value.
