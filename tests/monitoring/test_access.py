"""The read-only credential and HTTPS, on real services."""

import ipaddress
import ssl
import subprocess
import sys
from contextlib import closing
from datetime import UTC, datetime, timedelta
from http.client import HTTPSConnection

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from jobs.support import TIMEOUT_SECONDS
from monitoring.monitored_job import EPOCHFENCE, send_request, wait_until

TOKEN = "the-token-of-this-test"


@pytest.fixture(autouse=True)
def create_credentials(job):
    job.environment["EPOCHFENCE_TOKEN"] = TOKEN
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    name = x509.Name.from_rfc4514_string("CN=dashboard")
    hosts = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1).add_extension(hosts, False)
    builder = builder.not_valid_before(now - timedelta(1)).not_valid_after(now + timedelta(1))
    pem = serialization.Encoding.PEM
    (job.directory / "cert.pem").write_bytes(builder.sign(key, hashes.SHA256()).public_bytes(pem))
    for file_name, encryption in (
        ("key.pem", serialization.NoEncryption()),
        ("encrypted.pem", serialization.BestAvailableEncryption(b"passphrase")),
    ):
        contents = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, encryption)
        (job.directory / file_name).write_bytes(contents)


def run_with_token(job, token, *arguments):
    return subprocess.run(
        [*EPOCHFENCE, *arguments],
        env=job.environment | {"EPOCHFENCE_TOKEN": token},
        cwd=job.directory,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )


def test_credential_reads_but_cannot_join_or_control_the_job(job):
    job.start_service(1, http_host="0.0.0.0")
    credential = run_with_token(job, TOKEN, "credential").stdout.strip()
    assert TOKEN not in credential
    for secret, expected_code in ((credential, 200), (TOKEN, 401)):
        headers = {"Authorization": f"Bearer {secret}"}
        assert send_request(f"{job.url}/metrics", headers)[0] == expected_code
    status = job.run_status().stdout
    assert "127.0.0.1 was refused: the HTTP client" in status and TOKEN not in status
    result = run_with_token(job, credential, "drain", f"--quorum={job.quorum}", "0")
    assert result.returncode and "rejected the token" in result.stderr
    assert job.start_member(0, EPOCHFENCE_TOKEN=credential).wait(TIMEOUT_SECONDS)
    assert "rejected the token" in job.read_lines("group-0.log")[-1]


def test_credential_needs_a_token(job):
    result = run_with_token(job, "", "credential")
    assert result.returncode and not result.stdout and "--token-file" in result.stderr


@pytest.mark.parametrize("role", ["service", "standby", "launcher"])
def test_dashboard_serves_https(job, role):
    address, certificate_file = f"127.0.0.1:{job.http_port}", job.directory / "cert.pem"
    options = [
        "--groups=1", f"--listen={job.quorum}", f"--data-dir={job.directory / 'data'}",
        f"--http={address}", f"--http-cert={certificate_file}",
        f"--http-key={job.directory / 'key.pem'}",
    ]  # fmt: skip
    arguments = {
        "service": ["serve", *options],
        "standby": ["serve", "--standby", *options],
        "launcher": ["run", *options, "--", sys.executable, "-c", "import time; time.sleep(60)"],
    }
    process = job.start_process("service", [*EPOCHFENCE, *arguments[role]])
    context = ssl.create_default_context(cafile=certificate_file)

    def fetch_metrics(context=context):
        with closing(HTTPSConnection(address, context=context, timeout=10)) as connection:
            connection.request("GET", "/metrics", headers={"Connection": "close"})
            return connection.getresponse().read()

    assert b"epochfence_epoch" in wait_until(fetch_metrics)
    with pytest.raises(ssl.SSLCertVerificationError):
        fetch_metrics(ssl.create_default_context())
    code, _, body = send_request(f"{job.url}/metrics")
    assert (code, body) == (400, b"this port serves HTTPS only\n")
    assert "dashboard's" in run_with_token(job, TOKEN, "status", f"--quorum={address}").stderr
    assert b"epochfence_epoch" in fetch_metrics()
    process.terminate()
    process.wait(TIMEOUT_SECONDS)
    output = "\n".join(job.read_lines("service.out") + job.read_lines("service.log"))
    assert output.count(f"dashboard on https://{address}") == 1 and "Traceback" not in output


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ("--http-cert=cert.pem", "--http-cert needs --http"),
        ("--http=0.0.0.0:0", "credential in cleartext; pass --http-cert, or --http-cleartext"),
        ("--http=127.0.0.1:0 --http-key=key.pem", "--http-key needs --http-cert"),
        ("--http=127.0.0.1:0 --http-cert=absent.pem", "--http-cert=absent.pem"),
        ("--http=127.0.0.1:0 --http-cert=cert.pem", "private key from the same file"),
        ("--http=127.0.0.1:0 --http-cert=cert.pem --http-key=encrypted.pem", "key is encrypted"),
    ],
)
def test_unusable_certificate_is_named(job, options, expected_text):
    for name, *command in (["serve"], ["run", "--", "true"]):
        arguments = ["--groups=1", "--data-dir=data", "--listen=127.0.0.1:0", *options.split()]
        result = run_with_token(job, TOKEN, name, *arguments, *command)
        (line,) = result.stderr.splitlines()
        assert result.returncode and expected_text in line
