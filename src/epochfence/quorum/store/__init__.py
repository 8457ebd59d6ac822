"""The service's use of the job's object store. Only `worker` performs I/O."""
