"""Runs MinIO, a real S3-compatible server, with its update check, telemetry and console off."""

import os
import shutil
import subprocess
import sys
import time
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path

ACCESS_KEY_ID, SECRET_KEY = "test-key-id-7391", "test-secret-4820"
REGION = "us-east-1"
START_TIMEOUT_SECONDS = 120
INSTALL_INSTRUCTION = "the S3 server is missing; run `make s3-server`, or put `minio` on PATH"


def find_minio() -> str | None:
    directories = [f"{sys.prefix}/s3-server/bin", *os.get_exec_path()]
    return shutil.which("minio", path=os.pathsep.join(directories))


def get_client_environment(host: str, port: int) -> dict[str, str]:
    """With these variables, a client contacts neither a metadata service nor a proxy."""
    return {
        "AWS_ENDPOINT_URL": f"http://{host}:{port}",
        "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_REGION": REGION,
        "AWS_ALLOW_HTTP": "true",
        "NO_PROXY": host,
    }


class MinioServer:
    def __init__(self, directory: Path, host: str, port: int) -> None:
        if (executable := find_minio()) is None:
            raise FileNotFoundError(INSTALL_INSTRUCTION)
        self.host, self.port, self._directory = host, port, directory
        environment = {
            "HOME": str(directory),
            "GOMAXPROCS": "4",
            "MINIO_ROOT_USER": ACCESS_KEY_ID,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_BROWSER": "off",
        }
        (directory / "buckets").mkdir(parents=True, exist_ok=True)
        command = [executable, "server", f"--address={host}:{port}", directory / "buckets"]
        with (directory / "log").open("wb") as log:
            self._process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        try:
            self._wait_until_ready()
        except BaseException:
            self.close()
            raise

    def _wait_until_ready(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while self._process.poll() is None and time.monotonic() < deadline:
            connection = HTTPConnection(self.host, self.port, timeout=START_TIMEOUT_SECONDS)
            with suppress(OSError, HTTPException), closing(connection):
                connection.request("GET", "/minio/health/cluster")
                if connection.getresponse().status == 200:
                    return
            time.sleep(0.05)
        raise RuntimeError(f"minio has not started: {(self._directory / 'log').read_text()}")

    def create_bucket(self, name: str) -> None:
        (self._directory / "buckets" / name).mkdir()

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
