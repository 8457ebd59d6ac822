"""What each stall and group state means for an operator, and what to do about it."""

from epochfence.protocol.status import LARGE_PACKETS_REASON, STARTING_REASON, GroupState, StallKind

_FORCE_WARNING = (
    "Only if those disks are permanently lost, run `epochfence recover`, which changes nothing and "
    "prints what --force would abandon. Forcing can discard saved steps."
)
_LINK_ADVICE = (
    "Check the firewalls, routes and MTU of the named groups' machines. Training continues by "
    "itself once their links work."
)
_STORE_ADVICE = {
    "waiting for the store": (
        "Restore the service's access to the store, its credentials and its index. The job then "
        "continues by itself, or names what else it needs. If a standby can reach the store, stop "
        "this service, so that the standby takes over. Only if the store is permanently lost, "
        "run `epochfence recover`, which prints what --force would abandon."
    ),
    "has not stopped in order": (
        "If that job still has its disks, start its machines. If they are lost, `epochfence "
        "recover --force` continues from the upload and discards later steps. If this is another "
        "job, give it its own --checkpoint-url."
    ),
}
STALL_TITLES: dict[StallKind, str] = {
    "recovering": "The service waits for the groups' reports",
    "below_minimum": "Too few groups are available",
    "missing_data": "No running group has the data of a step",
    "unconfirmed_epoch": "Too few groups have confirmed a membership change",
    "checksum_mismatch": "The groups compute different states",
    "non_finite_gradients": "The gradients are NaN or infinite",
    "audit_mismatch": "The groups compute different gradients of one batch",
    "bad_batches": "Too many batches fail",
    "standby": "Only a standby answers",
    "no_storage": "Too few disks can be written",
    "blocked": "The step waits for slow or hung groups",
    "rolling_back": "A rollback is loading its checkpoint",
    "failed_links": "The groups cannot reach each other",
    "repeated_failures": "Groups fail in every attempt of a step",
}
STALL_ADVICE: dict[StallKind, str] = {
    "recovering": f"Start the named groups with their data directories. {_FORCE_WARNING}",
    "below_minimum": (
        "Restart, resume or reconnect all groups that the job waits for. After a machine's "
        "restart, it may need more than min_replicas of them. Training then continues by itself, "
        "and no saved step is lost."
    ),
    "missing_data": (
        f"Start the absent groups with their data directories, and delete none. {_FORCE_WARNING}"
    ),
    "unconfirmed_epoch": (
        "Check that the running groups' disks are writable, and start the named groups with their "
        f"data directories. {_FORCE_WARNING}"
    ),
    "checksum_mismatch": (
        "Make apply_update deterministic for the listed tensors, and use the same library "
        "versions, thread counts and processor type in every group. Then restart the members."
    ),
    "non_finite_gradients": (
        "The job retries with other batches. If the saved state has diverged or is not finite, a "
        "restart does not help: choose a checkpoint from `epochfence rollback --list`, and run "
        "`epochfence rollback --to-step STEP`. If the program or its input is at fault, fix it and "
        "restart the members."
    ),
    "audit_mismatch": (
        "The job repeats the step. Use deterministic kernels, and the same thread counts and "
        "processor type in every group. With two groups, test both machines or add a third. To "
        "train without the audit, restart the service with `--audit-interval 0`."
    ),
    "bad_batches": (
        "`epochfence batches` lists them. Fix the program or the data, restart the members, then "
        "run `epochfence batches --requeue-all`. If the saved state has diverged or is not finite, "
        "see `epochfence rollback --list` instead."
    ),
    "standby": (
        "It takes over by itself once enough groups ask it to and prove the job's history. Start "
        "the groups that it waits for."
    ),
    "no_storage": (
        "Free space in, or repair, the file system of the named group's data directory, but delete "
        "nothing in that directory. The job retries every 2 s."
    ),
    "blocked": (
        "These groups are alive, but have not finished the step. The service removes them after "
        "--progress-timeout, or after at least 40 s if most groups hang (30 min in a first "
        "computation). They then log their stacks, and `epochfence run` restarts them. To end the "
        "wait sooner, restart their processes."
    ),
    "rolling_back": "Nothing. Training continues once enough groups have loaded the checkpoint.",
    "failed_links": (
        "These groups reach the service, but not all of each other. Check the firewalls, routes "
        "and MTU between their machines, and the hosts that they advertise. Training continues by "
        "itself once min_replicas groups are connected."
    ),
    "repeated_failures": (
        "The job keeps retrying. Read the tracebacks or stacks in the failed groups' logs, then "
        "fix the program or drain the faulty machines."
    ),
}
_REASON_ADVICE: dict[StallKind, dict[str, str]] = {
    "recovering": {
        "no group has reported": "Start the members, and check their service address and token.",
        "a new job starts only": (
            "Start the named groups. If you expected an existing job to resume, check the data "
            "directories."
        ),
        "neither has a majority": "Restart the groups that have the wrong program or group size.",
        "belong to job": (
            "Start that job's other groups, or its service, with their data directories. A new "
            "job needs new data directories."
        ),
        "pass --run-id": "Pass that run id to resume the stored job, or use another URL.",
        "for the service with that log": (
            "All groups already run. Start the service or standby that was last active, with its "
            "data directory, or move the named groups to their current directories. If neither "
            "exists, run `epochfence recover`, which prints what --force would abandon. Forcing "
            "discards any later step that only other disks have."
        ),
        "to confirm their reports": "If this lasts, resume or reconnect the named groups.",
    },
    "below_minimum": {
        STARTING_REASON: "Nothing. Training starts once these groups hold the saved state.",
        "initial state of": "Start the named groups, or wait until they have entered their loops.",
        LARGE_PACKETS_REASON: _LINK_ADVICE,
    },
    "unconfirmed_epoch": {
        LARGE_PACKETS_REASON: f"{_LINK_ADVICE} {_FORCE_WARNING}",
        "may be an old copy": (
            "Start the groups that the job waits for with their data directories. The restarted "
            "groups need no repair, but cannot prove without them that no later step was saved. "
            f"{_FORCE_WARNING}"
        ),
    },
    "missing_data": {
        "with the saved state responds": (
            "Resume or reconnect the named groups, or restart them with their data directories."
        ),
        "cannot be rebuilt": (
            "Start the absent groups with their data directories, and delete none. If they are "
            "permanently lost, use `epochfence rollback` with a complete retained checkpoint. "
            "Otherwise force the recovery if the reason names an upload, or start a new job from "
            "your last export. If another service was active after this one, first stop this one, "
            "and run `epochfence recover --take-over` and `--force` on that one."
        ),
    },
    "blocked": {
        "the checkpoint writes": (
            "Nothing, unless the named groups' disks hang. A run saves its first step once its "
            "initial checkpoint is written."
        ),
    },
    "checksum_mismatch": {
        "only the reduced gradients differ": "Test the memory of the named groups' machines.",
        "no group reproduces": (
            "Restore the program that saved this step. Otherwise `epochfence recover` prints what "
            "--force would abandon. Forcing can discard a saved step."
        ),
    },
    "standby": {
        "no group asks": (
            "Either the groups use another service, whose status you should read, or they are down."
        ),
        "has the log of job": "Restart this standby with an empty --data-dir. It then takes over.",
        "with an empty data directory": (
            "If the groups were restored from a backup, restart this standby with an empty "
            "--data-dir, and do not force it. Otherwise start the groups that it waits for."
        ),
        "enough groups ask": "Nothing. It is taking over.",
        "never creates one": "Start `epochfence serve` without --standby, or launcher 0.",
    },
}
GROUP_STATE_TEXTS: dict[GroupState, str] = {
    "training": "contributes to the steps",
    "spare": "follows the steps, and replaces a contributor that fails",
    "starting": "waits for its ranks, its data or the job's start",
    "healing": "copies the saved state",
    "ready": "holds the saved state, and waits for its admission",
    "backoff": "waits after repeated failures, or cannot reach some groups",
    "silent": "sends no heartbeat: it is frozen, unreachable or down",
    "late": "was too slow for a step, and rejoins once it responds",
    "hung": "makes no progress in the program's code",
    "draining": "leaves on request, once its stripes are copied",
    "drained": "has left on request",
    "finished": "has ended its loop",
    "surplus": "is outside the configuration, and waits for a resize or its release",
    "refused": "does not fit the job",
    "absent": "is not connected",
}


def select_advice(kind: StallKind, reason: str) -> str:
    if store_advice := next((text for part, text in _STORE_ADVICE.items() if part in reason), None):
        return store_advice
    specific = (text for part, text in _REASON_ADVICE.get(kind, {}).items() if part in reason)
    return next(specific, STALL_ADVICE[kind])
