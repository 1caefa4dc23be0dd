"""Loopback ports that neither `testnet` nor another test takes while a cluster is stopped."""

import contextlib
import socket

# The blocks of crates/cli/tests/commands/ports.rs, whose reservations these share.
PORT_RANGE = range(2_048, 7_360)
BLOCK_LENGTH = 32


def probe_port(port: int) -> None:
    """Raise OSError if `port` is bound for TCP or UDP."""
    with (
        socket.create_server(("127.0.0.1", port)),
        socket.socket(type=socket.SOCK_DGRAM) as udp_socket,
    ):
        udp_socket.bind(("127.0.0.1", port))


def reserve_ports() -> socket.socket:
    """Return a socket that reserves the 31 ports after its own until it is closed."""
    for first_port in reversed(PORT_RANGE[::BLOCK_LENGTH]):
        reservation = socket.socket(type=socket.SOCK_DGRAM)
        with contextlib.suppress(OSError):
            reservation.bind(("127.0.0.1", first_port))
            for port in range(first_port + 1, first_port + BLOCK_LENGTH):
                probe_port(port)
            return reservation
        reservation.close()
    raise OSError(f"no block of {BLOCK_LENGTH} ports in {PORT_RANGE} is free")
