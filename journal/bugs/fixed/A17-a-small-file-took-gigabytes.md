# A17: a small file took gigabytes to import

**How it showed.** Publishing a file of 603 bytes took a gateway to 2,596 MiB, and each further `Transpose` added 256.

**Cause.** Each tensor was bounded, and their sum was not.

**Fix.** `budget.go` counts the orders, constants, stages, tables and weights that an import keeps, against 512 MiB and four times the file's length. A rearrangement is checked before it is made, and so is each
step of the nodes that loop. A tensor that the file doesn't hold may have 2^24 values, where it had 2^26, which bounds what one node takes for a moment. The first version counted only between nodes: one `MaxPool`
with a wide window still allocated 8 GiB, and one list of stages 4 GiB.

An independent review broke that fix twice. One `Max` with 62 operands, in 883 bytes, kept each at the result's size and took 4 GiB, so such a node now counts after each operand. A function that differs in each of 2^23 channels made and
remembered its tables before anything counted them, and thirty such nodes took over 6 GiB, even though each was refused. Tables are now afforded before they are made, and the remembered ones are counted.
The budget also left out files with trees, and one of 486 bytes took 1,716 MiB. They may now compute 2^21 values, where they could compute 2^22, and it is refused at 765 MiB.

**Test.** `TestASmallFileCannotAskForMuchMemory` has eight such files, and `TestASmallFileWithTreesCannotComputeMillionsOfValues` one with trees.

**Cost.** Models beyond those bounds are refused. Before the remembered tables were counted, which can at most double these figures, GPT-2 used 387 of its 1,751 MiB, BERT-base 304 of 1,345 and ResNet-50 54 of 610. An unrolled recurrent network counts its weights once for each step, so a small file can have
about 250 million of those. The budget is on top of what a busy gateway holds, and a file that is padded gets a larger one, so the limit in SECURITY.md stays. Time got a budget later (A37).
