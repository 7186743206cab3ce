# A65: first runs that shared a folder failed with a false message

An independent tester found this bug at dfa11fa.

**How it showed.** On a machine with no salt key, six threads scored claims into one folder. Five were told that it "was begun with a salt key that this run does not have".

**Cause.** Each run read the key before it waited for the folder, and the first made the key meanwhile.

**Fix.** A run that has no key reads it again once the folder is its own.

**Test.** `TestARunFindsTheKeyThatWasMadeWhileItWaited`.

**Cost.** None.
