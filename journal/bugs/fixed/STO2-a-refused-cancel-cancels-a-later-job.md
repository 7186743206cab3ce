# STO2. A cancellation that got 404 cancelled a later job

This is [REC1](REC1-a-refused-cancel-fails-the-next-job.md), found with a paused store by an independent test of the stores.
