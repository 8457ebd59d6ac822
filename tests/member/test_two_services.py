"""Two live services and a lost disk, on real processes. Each group reaches them through proxies."""

import select
import socket
import socketserver
import threading
import time
from contextlib import ExitStack, contextmanager, suppress

from jobs.support import wait_for_result

from epochfence.errors import EpochfenceError
from epochfence.testing.cluster import Cluster, has_epoch_saved_step
from epochfence.testing.workload import WorkloadSettings
from epochfence.transport.client import fetch_status

GROUPS = (0, 1, 2, 3)
FIRST, SECOND = 0, 1
OBSERVATION_SECONDS = 5.0
"""Longer than a recovered service waits for the silent members of its epoch."""


class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self):
        proxy, client = self.server, self.request
        if not proxy.is_connected:
            return
        with suppress(OSError), socket.create_connection(proxy.target) as service:
            while proxy.is_connected:
                for source in select.select([client, service], [], [], 0.02)[0]:
                    data = source.recv(65536)
                    if not proxy.is_connected:
                        break
                    if not data:
                        return
                    (service if source is client else client).sendall(data)
            # As after a power loss, the service does not see the session end.
            client.close()
            while service.recv(65536):
                pass


class Proxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    is_connected = False

    def __init__(self, target):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target = (target.host, target.port)
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def server_close(self):
        self.shutdown()
        super().server_close()


class ProxiedCluster(Cluster):
    def connect_groups(self, groups, *services):
        for group in groups:
            for service, proxy in enumerate(self.proxies[group]):
                proxy.is_connected = service in services

    def replace_machine(self, group, service):
        self.connect_groups([group])
        self.kill(*self.get_members(group))
        self.connect_groups([group], service)
        self.restart(*self.get_members(group), wipe=True)

    def wait_for_status(self, service, is_expected):
        def find_status():
            with suppress(OSError, EpochfenceError):
                status = fetch_status([self.addresses[service]])
                return status if is_expected(status) else None
            return None

        return wait_for_result(find_status, f"the expected status of service {service}")

    def wait_for_epoch(self, service, groups):
        return self.wait_for_status(
            service, lambda status: status.groups == groups and has_epoch_saved_step(status)
        )

    def wait_for_reports(self, service, count):
        text = f"{count} of 4 groups remember"
        self.wait_for_status(service, lambda s: s.epoch or text in (s.stall_reason or ""))


@contextmanager
def start_cluster(directory, min_replicas, groups=GROUPS):
    workload = WorkloadSettings(state_bytes=1 << 18, gradient_bytes=1 << 14)
    options = {"min_replicas": min_replicas, "workload": workload, "service_count": 2}
    with (
        ExitStack() as stack,
        ProxiedCluster(directory, group_count=len(groups), **options) as cluster,
    ):
        cluster.proxies = [
            [stack.enter_context(Proxy(address)) for address in cluster.addresses] for _ in groups
        ]
        for member, proxies in zip(cluster.get_members(*groups), cluster.proxies, strict=True):
            addresses = (f"127.0.0.1:{proxy.server_address[1]}" for proxy in proxies)
            member.environment["EPOCHFENCE_QUORUM"] = ",".join(addresses)
        cluster.connect_groups(groups, FIRST)
        cluster.start_all()
        cluster.wait_for_epoch(FIRST, groups)
        yield cluster


def test_report_of_a_lost_disk_completes_no_proof(tmp_path):
    with start_cluster(tmp_path, min_replicas=2) as cluster:
        cluster.connect_groups([1], SECOND)
        cluster.wait_for_epoch(FIRST, (0, 2, 3))
        cluster.start(cluster.services[SECOND])
        cluster.wait_for_reports(SECOND, 1)
        cluster.replace_machine(1, FIRST)
        saved_step = cluster.wait_for_epoch(FIRST, GROUPS).saved_step
        cluster.connect_groups([2, 3], SECOND)
        cluster.wait_for_reports(SECOND, 2)
        cluster.wait_for_epoch(FIRST, (0, 1))
        time.sleep(OBSERVATION_SECONDS)
        status = cluster.wait_for_status(SECOND, bool)
        assert (status.stall_kind, status.counters["commits"]) == ("recovering", 0)

        cluster.connect_groups(GROUPS, FIRST, SECOND)
        assert cluster.wait_for_epoch(SECOND, GROUPS).saved_step > saved_step


def test_newer_history_of_late_groups_replaces_the_recovered_one(tmp_path):
    groups = (*GROUPS, 4)
    with start_cluster(tmp_path, min_replicas=4, groups=groups) as cluster:
        cluster.connect_groups([3, 4], SECOND)
        cluster.start(cluster.services[SECOND])
        cluster.wait_for_status(SECOND, lambda status: status.epoch)
        cluster.replace_machine(3, FIRST)
        newer = cluster.wait_for_epoch(FIRST, (0, 1, 2, 3))

        cluster.connect_groups(groups, FIRST, SECOND)
        status = cluster.wait_for_status(SECOND, lambda s: s.counters["commits"])
        assert status.epoch >= newer.epoch and status.saved_step > newer.saved_step
        cluster.wait_for_epoch(SECOND, groups)
        assert "move away" not in cluster.services[SECOND].read_log()
