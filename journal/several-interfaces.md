# One interface per local rank

Every member listened on the address of its route to the service, so a machine with 8 links used one.

| Option | Result |
|---|---|
| Only advertise the interface's address | Enough if each interface has its own subnet. On a shared subnet, the connecting side sends through the first interface, as the test shows. |
| Also bind the source address (chosen) | Works with source-based routing rules. A peer that is only on another interface's subnet gets an unbound socket, since its replies would fail a reverse path filter. |
| `SO_BINDTODEVICE` | Not built. It needs no routing rules, but drops segments that arrive on another interface, and ranks of one group reach their leader across interfaces. |

The test counts each interface's bytes in two network namespaces. No physical interfaces were measured.
