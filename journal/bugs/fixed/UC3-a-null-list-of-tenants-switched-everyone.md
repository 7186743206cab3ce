# UC3. A canary whose tenants were null switched everyone

An independent test of the core found this.

**How it showed.** A script sent a switch with `"tenants": null`, as an unset list gives. It got 200, and every tenant got the version.

**Cause.** Package json takes a null for a field that is left out. Only requests were checked for that. In the same way a null `expires` gave a token that never expires, and the Go client's nil list of models changed nothing.

**Fix.** The one function that parses all other bodies refuses a null, and a field that is given twice. The client sends an empty list.

**Test.** `TestNoBodyTakesANullOrARepeatForAFieldThatIsLeftOut`, in `internal/role/gateway`.

**Cost.** A script that sends nulls must leave those fields out.
