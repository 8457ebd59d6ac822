"""Tools that test a job: local clusters, fault injection, the checker and the simulator."""
