"""Rules of the source's structure that neither mypy nor import-linter checks."""

import ast
from collections import defaultdict
from pathlib import Path

import epochfence

SOURCE_DIRECTORY = Path(epochfence.__file__).parent


def test_only_its_own_methods_assign_the_fields_of_a_service_component():
    foreign_assignments = [
        f"{path.name}:{node.lineno}: {ast.unparse(node)}"
        for path in (SOURCE_DIRECTORY / "quorum").rglob("*.py")
        if path.name not in ("server.py", "relay.py", "log.py")  # They configure connections.
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store)
        if ast.unparse(node.value) != "self"
    ]
    assert foreign_assignments == []


def test_only_the_transport_package_reads_and_writes_network_sockets():
    calls = {"sendall", "sendmsg", "sendfile", "recv", "recv_into", "recvmsg", "recvmsg_into"}
    modules = {
        str(path.relative_to(SOURCE_DIRECTORY))
        for path in SOURCE_DIRECTORY.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute) and node.attr.removeprefix("sock_") in calls
    }
    assert "transport/stream.py" in modules
    outside = {name for name in modules if not name.startswith(("transport/", "testing/"))}
    assert outside == {"rank/watchdog.py", "aggregator/process.py"}  # Each reads a socket pair.


def test_a_public_class_name_has_one_meaning():
    modules = defaultdict(list)
    for path in SOURCE_DIRECTORY.rglob("*.py"):
        for node in ast.parse(path.read_text()).body:
            is_public = isinstance(node, ast.ClassDef) and not node.name.startswith("_")
            if is_public and "testing" not in path.relative_to(SOURCE_DIRECTORY).parts:
                modules[node.name].append(path.name)
    del modules["Replica"]  # The PyTorch adapter has the core's interface.
    del modules["Trainer"][:2]  # The drop-in classes for transformers and torchtitan keep it.
    assert {name: paths for name, paths in modules.items() if len(paths) > 1} == {}
