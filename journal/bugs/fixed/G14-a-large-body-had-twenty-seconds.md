# G14. A large body had 20 s in all, however steadily it came

**How it showed.** It was found beside A8. A claim of 8 MiB could never be sent over a link of less than 3.4 Mbit/s. Taking turns can slow a body too.

**Cause.** The time for a body did not follow its progress.

**Fix.** Each 64 KiB that arrives begins the 20 s again. That holds for a body that is being thrown away too, so that its sender hears why.

**Test.** `TestABodyMayBeSlowButMustKeepComing`.

**Cost.** A tenant can hold its own share of the memory for longer with one call: 43 minutes for a body of 8 MiB.
