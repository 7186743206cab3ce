# AC9. A pin in the query was ignored

An independent test of access found this.

**How it showed.** `?commitments=` pins a job. A PUT or an infer with it was accepted for another version.

**Cause.** Each handler chose whether to look for parameters that it had not read, and most did not.

**Fix.** The table of routes lists each one's parameters, and a call with any other, or with one twice, is refused as it enters. A test holds the table to `openapi.yaml`. The lists of IDs refuse unknown fields, and a switch refuses a `name` that is not its path's. The pages, the metrics and the probes still take any query, since links and monitors add their own, and no answer of theirs depends on one.

**Test.** `TestEveryCallRefusesAParameterThatItWouldIgnore`, in `internal/role/gateway`.

**Cost.** A caller that sent a parameter with no effect now gets 400.
