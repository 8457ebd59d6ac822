"""The addresses of this machine's network interfaces, and the one that carries a member's data."""

import fcntl
import socket
from contextlib import suppress
from ipaddress import IPv4Interface, IPv6Interface, ip_address
from pathlib import Path

_SIOCGIFADDR, _SIOCGIFNETMASK = 0x8915, 0x891B
_IFREQ_BYTES, _IFREQ_ADDRESS = 40, slice(20, 24)
_IPV6_GLOBAL_SCOPE = "00"
InterfaceAddress = IPv4Interface | IPv6Interface


def find_interface_address(name: str) -> InterfaceAddress | None:
    """Return the primary IPv4 address of the interface `name`, or else a global IPv6 address."""
    with suppress(OSError), socket.socket() as probe:
        request = name.encode().ljust(_IFREQ_BYTES, b"\0")
        host, mask = (
            socket.inet_ntoa(fcntl.ioctl(probe, operation, request)[_IFREQ_ADDRESS])
            for operation in (_SIOCGIFADDR, _SIOCGIFNETMASK)
        )
        return IPv4Interface((host, mask))
    with suppress(OSError):
        for line in Path("/proc/net/if_inet6").read_text().splitlines():
            digits, _, prefix_length, scope, _, owner = line.split()
            if owner == name and scope == _IPV6_GLOBAL_SCOPE:
                return IPv6Interface((bytes.fromhex(digits), int(prefix_length, 16)))
    return None


def _find_all_addresses() -> dict[str, InterfaceAddress]:
    names = (name for _, name in socket.if_nameindex())
    return {name: address for name in names if (address := find_interface_address(name))}


def parse_interfaces(text: str) -> list[InterfaceAddress]:
    """Return the addresses of the names in `text`, which commas separate. Raises ValueError."""
    addresses, names = _find_all_addresses(), [name.strip() for name in text.split(",")]
    for name in names:
        if name not in addresses:
            raise ValueError(
                f"this machine has no interface {name!r} with an IP address, only "
                + ", ".join(addresses)
            )
    return [addresses[name] for name in names]


class DataInterface:
    """The source address of this process's all-reduce and chunk connections.

    The kernel still selects the route. With interfaces on one subnet, it does so by this address.
    """

    def __init__(self) -> None:
        self._address: InterfaceAddress | None = None
        self._all_addresses: list[InterfaceAddress] = []

    def set_address(self, address: InterfaceAddress | None) -> None:
        self._address = address
        self._all_addresses = [*_find_all_addresses().values()] if address else []

    def bind_socket(self, connection: socket.socket, peer_host: str) -> None:
        """Leave `connection` unbound if `peer_host` is only on the subnet of another interface.

        The replies would arrive on the wrong interface, where a reverse path filter drops them.
        """
        if (own := self._address) is None or (peer := ip_address(peer_host)).version != own.version:
            return
        if peer in own.network or not any(peer in each.network for each in self._all_addresses):
            connection.bind((str(own.ip), 0))


data_interface = DataInterface()
