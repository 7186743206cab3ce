# X43. A scheduler whose writes were lost kept the lead for 18 s

An independent review suspected this bug, and a run of real processes confirmed it.

**How it showed.** The scheduler's writes to the bucket got no answer, while its reads did. A rival took over after 18.5 s, and the result came after 21 s.

**Cause.** The probe wrote only once another write had failed, which took 10 s of silence. Three probes then had to fail, one after another, for 2 s each.

**Fix.** The probe writes as soon as another write has taken a second, and a probe begins each second even if the last still hangs. The rival now takes over after 8 s, and after 6 s if the reads are lost too, where that took 8 s.

That is still longer than the two seconds which a killed scheduler costs. Anything much shorter would depose a scheduler for one slow answer of the bucket's.

**Test.** `TestTheProbeWritesWhileAWriteHangs`, in `internal/storage/store/external`.

**Cost.** A write of over a second is followed by writes of the probe, of 16 KiB.
