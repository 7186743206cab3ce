# Where the time goes, at full size

## The question

One machine of 32 cores can run an eighth of the target's peak. What stops the whole of it: 10,000 requests a second, of which 3,000 are in line, from three regions 30, 50 and 70 ms apart?
Which role is busy, which only waits, and what makes the slowest 1% slow? The roles must be on machines of their own for their time to be told apart.
