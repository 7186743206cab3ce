# An overload of 200 provers, and a night's files

## The questions

1. Does an overload of 200 provers level off with nothing late ([K6](bugs/K6-the-largest-overloads-were-not-run-again.md))? The faults of last time came from the number of provers and of open requests, which 32 cores can't reach.
2. Do 100 million claims go from files to verified scores in a night, with flat memory and a flat rate, and can one machine then audit 50 million in an hour? Three copies of that archive don't fit on one of our machines.

The first takes 25 machines of 8 cores for the provers, six for the other roles and eight for the generators, which run the model on every input. The second keeps eight of the provers' machines, and three of the generators'.
