# G2. A list of zeros took over 100 times its size to parse

**How it showed.** One call at a time of `{"inputs":[0,0,0,…]}` took a gateway past 2 GiB. So did thirty gzip bodies of a kilobyte.

**Cause.** The check before parsing counted only objects, but package json makes a whole tensor for each item of a list of tensors. A long `shape`, a BYTES tensor of empty strings or of numbers, and a long list of empty IDs also took more than they were charged.

**Fix.** Outside a tensor's data, a body may list at most 4,096 tensors and 65,536 other items. A BYTES tensor's strings are counted before they are read. A list of IDs is refused by its commas before it is parsed.

An independent review broke that fix in two ways. `infer` writes its body out again as a request file, and package json turned each `<` into six bytes, so a string of them took 52 to 58 times its size. And the scan let anything pass inside a tensor's data, where an object of many keys took 56 to 105 times its size.
Markup is no longer escaped, and each key inside data counts as an item. A few bodies still allocate up to 21 times their size in all, garbage included. A short one with the longest shape allocates 5 MiB, which is 40 times its size.

**Test.** `TestParsingTakesNoMoreThanItIsCharged` counts the bytes that ten such bodies allocate. Nine took 46 to 360 times their size, and all now take under 16. The list of IDs has no test of its own.

**Cost.** One more pass over each submission's JSON. A body with a list that long in an unknown field is now a 400.
