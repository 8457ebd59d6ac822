"""The quorum service: a pure state machine, its log and its asyncio server."""
