# LED2. The last newest disk was overwritten by stopped stores

This is the second half of [STO1](STO1-putting-the-newer-disks-back-lost-accepted-work.md).
