# A superseded service deleted a cordoned machine's stripes

A model tester isolated the service, rolled the job back under a standby, and cordoned a machine. That machine then reached only the old service, and deleted its stripe of a retained checkpoint.

The launcher applied the retention of an assignment that it had rejected. It now ignores it. That does not suffice, since a machine records only its first epoch in each term, and so may accept a stale service.
A service therefore sends a retention only while `min_replicas` of its members respond, which a superseded one's do not.

The test is `test_service_without_its_members_permits_no_deletion`.
