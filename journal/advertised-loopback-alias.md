# Debian's host name was advertised as a loopback address

**Found by.** The model tester `launcher`.

**Symptom.** With `--advertise-host HOSTNAME`, the job never saved a step.

**Cause.** The name resolves to 127.0.1.1 on its own machine. Only the address derived from `--quorum` was
checked for that.

**Fix.** In a job with a token, such a name is replaced with the address on the route to the service. A
service listens on all IPv4 addresses for it, since local and remote clients resolve it differently.

**Test.** `test_own_host_name_is_reachable_by_peers_if_it_resolves_to_loopback`.
