# ST5. A slow upload that kept to the limits was swept away

**Found by** an independent test of the stores.

**How it showed.** A job of 86 KB lines, sent at twice the least rate that is allowed, got 408 after 171 s.

**Cause.** The stores drop an upload that gets no piece for two minutes. The gateway stored a piece only when it was given a line, and lines come in chunks of up to 512 KiB.

**Fix.** While it reads the body, the gateway stores a piece with no lines every 20 s. It no longer cuts real pieces short by their age.

**Test.** `TestAnUploadOutlastsALineThatTakesMinutes`.

**Cost.** One small write every 20 s for each upload, in place of a short piece.
