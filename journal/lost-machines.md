# Duties of a lost machine

Several tasks belonged to one machine, and several waits assumed that every machine returns.

**Exports.** Only group 0's launcher exported. Choosing the lowest connected group from the status fails
if that launcher has no `--export-dir`, and a lock in the export directory waits for the file server to
notice the loss. Launchers now renew a claim at the service, and the lowest group wins. The claim is not
durable, since an export is atomic and two writers may overlap.

**A new job.** Starting automatically with `min_replicas` blank groups would silently retrain from step 0
whenever the groups with the history are slow. So it is a command, and the job gets a new id.

**A finished job.** "The saved step is at least `final_step`" is not enough to release a member: a program
that calls `iter_steps` once per data epoch would exit during any slow resume. The last commit is therefore
marked. With no service, a member cannot know, so it exits with an error after 45 s. Members of a launcher
have no such timeout: its crash-loop rule would end the job during a long outage.

**Locks.** An `flock` on a file reaches the NFS server. The one on the directory stays, for earlier
directories without that file. The test emulates an NFS client; the kernel had no NFS.

**Slurm 22.05,** 8 nodes in network namespaces, each with Debian's 127.0.1.1 entry. The earlier example never
saved a step, because group 0 advertised 127.0.0.1. A node was lost by taking its link down and killing its
processes, while every rank printed 8 kB per step. All runs reached step 900.

| Lost node | Longest interval between steps |
|---|---|
| 1 (batch script, service) | 3.6 s, 3.8 s |
| 2 (standby) | 1.1 s |
| 5 | 1.0 s |

The first run found a bug that the simulated Slurm had not: node 2's launcher took its absent group for a
drained one and never exited. Slurm keeps an allocation whose batch host is lost; that remains.

**Kubernetes 1.34,** a real API server, scheduler and controller manager, with a script that renewed node
leases. The earlier manifest's pod was still terminating, with no replacement, after 400 s. With zero
tolerations and `TerminatingOrFailed`, replacements were scheduled after 66, 61 and 63 s, which misses one
minute. The remainder is the node grace period and the Job controller's backoff, which the manifest does not set.

`benchmarks/kubernetes_replacement.py` then lost the node of the same index three times: 61.0, 73.8, 93.3 s,
because the backoff doubles. Tolerations were already 0, and `podFailurePolicy` requires the replacement
policy `Failed`. We guessed that the controller dates a failure by the pod's change to unready. With a
readiness gate that nothing sets, the times were 52.6, 53.4 and 53.3 s. That is measured behavior of 1.34
with a scripted kubelet, not a promise of the API. Without it the backoff only returns.

**Late members of a stopped run.** The last commit now says that a stop ended the run. A late member
cannot be told from the first one of a new run: a scheduler's replacement has a new launcher id, and run
ids are optional. A disk that has the marked commit can only belong to a new run, so one such leader
keeps everybody waiting. Otherwise the service releases them 45 s after the last start of a process.
Incomplete groups send no report, so the timer counts greetings. The cost: a new run loses a group that
missed the stop and starts 45 s before all others.

**A wrong gradient layout.** It is known only after a computation. A warm-up in every join would show it
before the admission, but lengthen every rejoin by a step. So the first admission costs two epochs, and
only a group that was refused warms up.
