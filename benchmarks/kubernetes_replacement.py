"""Measures the time from the loss of a node until the replacements of its pods are scheduled.

Runs a real control plane on loopback. This script replaces the kubelets: it renews the node leases
and reports the pods as running. PATH needs etcd, kubectl and the kube-* servers.
"""

import argparse
import json
import secrets
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack, chdir
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

NODES = [f"node-{index}" for index in range(8)]
LEASE_NAMESPACE = "--namespace=kube-node-lease"
START_TIMEOUT_SECONDS = 120
RUN_SECONDS = 30
REPLACEMENT_TIMEOUT_SECONDS = 400


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def format_now() -> str:
    return datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def run_kubectl(*arguments: str, body: object = None) -> str:
    command = ["kubectl", "--kubeconfig=config", "--cache-dir=cache", *arguments]
    return subprocess.check_output(command, input=json.dumps(body), text=True)


def patch_status(kind: str, name: str, **status: object) -> None:
    run_kubectl("patch", kind, name, "--subresource=status", "-p", json.dumps({"status": status}))


def start_control_plane(stack: ExitStack) -> None:
    def start_server(command: str) -> None:
        log = stack.enter_context(Path(f"{command.split()[0]}.log").open("w"))  # noqa: SIM115
        process = stack.enter_context(subprocess.Popen(command.split(), stdout=log, stderr=log))
        stack.callback(process.kill)

    etcd, peer = (f"http://127.0.0.1:{find_free_port()}" for _ in range(2))
    port, token = find_free_port(), secrets.token_hex()
    Path("tokens").write_text(f"{token},admin,admin,system:masters\n")
    subprocess.run(["openssl", "genrsa", "-out", "key", "2048"], check=True)
    server = (f"--server=https://127.0.0.1:{port}", "--certificate-authority=apiserver.crt")
    start_server(
        f"etcd --listen-client-urls={etcd} --advertise-client-urls={etcd} --listen-peer-urls={peer}"
    )
    start_server(
        f"kube-apiserver --etcd-servers={etcd} --bind-address=127.0.0.1 --secure-port={port} "
        "--advertise-address=127.0.0.1 --endpoint-reconciler-type=none --cert-dir=. "
        "--token-auth-file=tokens --service-account-key-file=key --service-account-issuer=local "
        "--service-account-signing-key-file=key"
    )
    run_kubectl("config", "set-cluster", "local", *server)
    run_kubectl("config", "set-credentials", "admin", f"--token={token}")
    run_kubectl("config", "set-context", "local", "--cluster=local", "--user=admin")
    run_kubectl("config", "use-context", "local")
    for _ in range(START_TIMEOUT_SECONDS):
        try:
            run_kubectl("get", "--raw=/readyz")
            break
        except subprocess.CalledProcessError:
            time.sleep(1)
    for name in ("kube-controller-manager", "kube-scheduler"):
        start_server(f"{name} --kubeconfig=config --secure-port=0 --leader-elect=false")


def create_node(name: str) -> None:
    metadata = {"name": name, "labels": {"kubernetes.io/hostname": name}}
    run_kubectl("create", "-f-", body={"apiVersion": "v1", "kind": "Node", "metadata": metadata})
    ready = {"type": "Ready", "status": "True", "lastHeartbeatTime": format_now()}
    capacity = {"cpu": "64", "memory": "64Gi", "pods": "64"}
    patch_status("node", name, capacity=capacity, allocatable=capacity, conditions=[ready])


def create_volume() -> None:
    volume = {"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": "data"}}
    spec = {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteMany"]}
    run_kubectl("create", "-f-", body={**volume, "spec": {**spec, "hostPath": {"path": "/data"}}})


def run_kubelets(nodes: list[str]) -> list[Any]:
    """Renew the leases of `nodes`, and start and return their pods."""
    lease = {"apiVersion": "coordination.k8s.io/v1", "kind": "Lease"}
    items = [lease | {"metadata": {"name": n}, "spec": {"renewTime": format_now()}} for n in nodes]
    body = {"apiVersion": "v1", "kind": "List", "items": items}
    run_kubectl("apply", "--server-side", "--validate=false", LEASE_NAMESPACE, "-f-", body=body)
    pods = json.loads(run_kubectl("get", "pods", "--output=json"))["items"]
    pods = [pod for pod in pods if pod["spec"].get("nodeName") in nodes]
    for pod in pods:
        if pod["status"]["phase"] == "Pending":
            is_ready = not pod["spec"].get("readinessGates")
            ready = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": format_now()}
            patch_status("pod", pod["metadata"]["name"], phase="Running", conditions=[ready])
    return pods


def measure_replacement(nodes: list[str]) -> float:
    """Remove member 0's node from `nodes` right after a lease renewal, which is the worst case."""
    deadline = time.monotonic() + RUN_SECONDS
    while time.monotonic() < deadline:
        run_kubelets(nodes)
        time.sleep(2)
    lost_at, pods = time.monotonic(), run_kubelets(nodes)
    (member,) = (pod for pod in pods if "-members-0-" in pod["metadata"]["name"])
    nodes.remove(member["spec"]["nodeName"])
    while len(run_kubelets(nodes)) < len(pods):
        if time.monotonic() - lost_at > REPLACEMENT_TIMEOUT_SECONDS:
            raise TimeoutError(f"no replacement within {REPLACEMENT_TIMEOUT_SECONDS} s")
        time.sleep(0.5)
    return time.monotonic() - lost_at


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    example = Path(__file__).parents[1] / "examples/kubernetes/job.yaml"
    parser.add_argument("--manifest", type=Path, default=example)
    parser.add_argument("--losses", type=int, choices=range(1, 5), default=3)
    arguments = parser.parse_args()
    manifest = arguments.manifest.resolve()
    with tempfile.TemporaryDirectory() as directory, chdir(directory), ExitStack() as stack:
        start_control_plane(stack)
        for name in NODES:
            create_node(name)
        for _ in range(START_TIMEOUT_SECONDS):
            if not run_kubectl("get", "nodes", "--output=jsonpath={..taints}"):
                break
            run_kubelets(NODES)
            time.sleep(1)
        create_volume()
        nodes = list(NODES)
        run_kubectl("apply", f"--filename={manifest}")
        for index in range(arguments.losses):
            print(f"loss {index + 1}: {measure_replacement(nodes):.1f} s", flush=True)


if __name__ == "__main__":
    main()
