# K60: one slow login ended the set-up of a database

`make test` found this once, on a machine with many times more work than cores.

**How it showed.** A test could not set up its database: the login timed out.

**Cause.** A connection is given two seconds, so that a gateway soon tries another server. The set-up made one attempt.

**Fix.** It makes up to five.

**Test.** `TestSettingUpOutlastsASlowLogin`.

**Cost.** `init` takes ten seconds, and not two, to report a database that is silent.
