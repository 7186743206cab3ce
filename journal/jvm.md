# One verifier, on the JVM

**The problem.** A Java shop had no way to verify a receipt in its own process. A second verifier in Java would have to follow every change of the protocol, so the jar holds the Go one, compiled for WASI and then to bytecode by Endive, which was called Chicory.
A first trial took 4.4 s to start, and 4 ms for a receipt whose seal was known. The aim is 1 ms.

## A known seal

These are one thread's times on a crowded Zen 5 with Java 17, for the example receipt of 167 KB, after 10,000 calls.

| Step | ms | Why |
|---|---|---|
| The whole of `verdict.Judge`, with the card and the seal found by comparing bytes | 3.1 | 45% was `json.Marshal`, and 18% the verdict's words |
| The same with `-XX:-DontCompileHugeMethods` | 2.7 of wall time, against 4.3 | Go's large functions pass the JVM's limit of 8,000 bytes, and are interpreted. A library can't set that flag |
| No words for a verdict with no warning, and JSON written by appends | **0.53 to 0.70** | The leaf and its path take 22%, the question's JSON 18%, the answer 20% and the comparison 13% |

The last two changes were not timed apart. `BenchmarkJVM` gives 0.62 ms over 30,000 calls, 163 ms for a new seal, and 2.2 s for the first call.

| Choice | Why | What lost |
|---|---|---|
| The module finds a known seal by comparing bytes | Every host gains, and none is trusted to say that two seals are one | The host passes a receipt in three parts. That saves 0.08 ms, and puts the format into each wrapper |
| It compares words | Go's `memequal` for WebAssembly takes a byte at a time | |
| Bytecode is made by `make jar` | The start no longer compiles 8 MB | Compiling at the start |
| A terse answer by hand, held to the library's by a test | | The older `encoding/json`, whose functions are smaller. Package `receipt` needs the new one |

One function, a table of package `unicode`, is too large for a method and is interpreted once.

## Windows

Only the store's measure of its disk kept the program from building. Reading the tenants' commands for what Windows refuses found one more fault: every durable write syncs its folder. That step is left out there.
The program has not been run on Windows.
