"""Has the holders of a leased checkpoint write or verify its export in a shared directory."""

from epochfence.protocol.uploads import ExportLocation, SharedExportResult
from epochfence.quorum.state import JobState
from epochfence.quorum.store.stripes import assign_stripes


def start_export(state: JobState, connection: int, location: ExportLocation) -> None:
    if write := state.readers.leased_writes.get(connection):
        state.store.start_export(connection, location, write)
        state.request_advance()
    else:
        result = SharedExportResult("the holders of the leased checkpoint are unknown")
        state.send_reply(connection, result, is_last=False)


def advance_exports(state: JobState) -> None:
    for connection, transfer in list(state.store.exports.items()):
        if connection not in state.readers.leases:
            state.store.end_export(connection)
        elif (error := assign_stripes(state, transfer)) or transfer.is_complete:
            state.store.end_export(connection)
            state.send_reply(connection, SharedExportResult(error or ""), is_last=False)
