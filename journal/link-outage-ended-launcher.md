# A link outage ended a launcher

**Found by.** The model tester `launcher`.

**Symptom.** Exit code 2, "no route", when a rank restarted during the outage.

**Cause.** The lookup of the machine's own address failed after 10 s. Members and standbys used the same
lookup.

**Fix.** It waits and warns. A member without a launcher or stored job, and `serve --standby`, still fail if no
listed name resolves, which suggests a mistyped one.

**Test.** `test_link_outage_delays_the_start`, `test_unknown_name_is_fatal_only_with_a_resolve_timeout`.
