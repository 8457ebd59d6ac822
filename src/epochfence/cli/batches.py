"""`epochfence batches`: lists and requeues quarantined batches."""

import time
from typing import Annotated

import typer

from epochfence.cli import options
from epochfence.cli.errors import CommandError, ExitCode
from epochfence.cli.requests import execute_request, fetch_recovered_status
from epochfence.errors import ConfigurationError

POLL_SECONDS = 0.05
MAX_BATCH_INDEX = (1 << 63) - 1


def manage_batches(
    quorum: options.QuorumOption,
    requeue: Annotated[
        list[int] | None,
        typer.Option(
            metavar="INDEX",
            min=0,
            max=MAX_BATCH_INDEX,
            help="Issue this batch again. May be repeated.",
        ),
    ] = None,
    requeue_all: Annotated[
        bool, typer.Option("--requeue-all", help="Issue all of them again.")
    ] = False,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print the list as a JSON array.")
    ] = False,
    timeout: Annotated[
        float, typer.Option(metavar="SECONDS", help="How long to wait for the epoch of a requeue.")
    ] = 60.0,
    token_file: options.TokenFileOption = None,
) -> None:
    """List the batches that are quarantined after repeated failures, or issue them again."""
    import msgspec

    from epochfence.protocol.service_messages import RequeueBatches
    from epochfence.quorum.steps.quarantine import describe_batch

    options.require_positive("--timeout", timeout)
    if bool(requeue) + requeue_all + as_json > 1:
        raise ConfigurationError("--requeue, --requeue-all and --json exclude each other")
    status = fetch_recovered_status(quorum, token_file)
    batches = status.quarantined_batches
    if as_json:
        print(msgspec.json.encode(batches).decode())
    elif not (requeue or requeue_all):
        print("\n".join(map(describe_batch, batches)) or "no batch is quarantined")
    else:
        request = RequeueBatches(tuple(requeue) if requeue else None)
        deadline = time.monotonic() + timeout
        text = execute_request(quorum, token_file, request, timeout)
        pending = {batch for batch in batches if not requeue or batch.batch_index in requeue}
        while True:
            current = fetch_recovered_status(quorum, token_file)
            if current.job_id != status.job_id:
                raise CommandError(
                    f"job {current.job_id} replaced job {status.job_id} before the requeue was "
                    "confirmed",
                    ExitCode.REFUSED,
                )
            if pending.isdisjoint(current.quarantined_batches):
                break
            if time.monotonic() > deadline:
                raise TimeoutError(f"no epoch recorded the requeue within --timeout={timeout:g} s")
            time.sleep(POLL_SECONDS)
        print(text)
