"""Parsing of HOST:PORT."""

import pytest

from epochfence import ConfigurationError
from epochfence.protocol.records import Address, parse_address


@pytest.mark.parametrize("host", ["localhost", "node_1.example.", "127.0.0.1", "::1"])
def test_address_is_parsed(host):
    assert parse_address(str(Address(host, 1))) == Address(host, 1)


@pytest.mark.parametrize("text", ["http://localhost:1", "a..b:1", "a:1 b:1", "[]:1"])
def test_malformed_host_is_refused(text):
    with pytest.raises(ConfigurationError, match="is not a name or IP address"):
        parse_address(text)
