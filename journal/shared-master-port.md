# Two groups got one MASTER_PORT

**Found by.** Model testers, as a lead from the source.

**Symptom.** Once no port of `--port-range` was free, a reserved one was returned again.

**Cause.** Two sockets with `SO_REUSEADDR` that do not listen can bind one port.

**Fix.** A reservation also binds an abstract Unix socket that is named after the port.

**Test.** `test_reserved_port_is_not_reserved_twice`.
