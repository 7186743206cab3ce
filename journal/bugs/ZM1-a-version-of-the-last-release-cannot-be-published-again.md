# ZM1. Some versions of 0.2.0 can't be published again

**Found by** an independent test of the fixes to `prepare` and the importer. It is still open, and no fix has been tried.

**How it showed.** 0.2.0 published a QDQ file with a `LayerNormalization` of bytes. After the upgrade it still proved. Once it was retired, the same file got another commitment, and the old one could not be brought back. By the code, a lost file of such a version can't be mended either.

**Cause.** [KN35's fix](KN35-a-quantized-file-differs-from-onnx-runtime.md) changed what such a file means, and a sealer imports only by today's rules, whatever importer the card names. Every other fix that changed a commitment has the same effect.

We kept the fix, since the old reading gave wrong scores. A sealer could import by the card's version, if the importer kept each old reading.
