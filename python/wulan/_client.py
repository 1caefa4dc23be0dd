"""One terminal."""

from collections.abc import Iterable

from wulan._native import Cluster, Key, Receipt, Request, Terminal
from wulan._results import NetPositions, Page, Result, Status, parse_net_positions, parse_page


class Client:
    """Signs requests, retries them, fails over between replicas and verifies every receipt.

    It is thread-safe, and its calls release the GIL while they wait. `replica` is tried first; it
    defaults to the key's bank if the genesis lists the key. Without `timeout_s`, a request waits
    until 15 s past its expiry and a read 10 s.
    """

    def __init__(
        self,
        cluster: Cluster,
        key: Key,
        *,
        replica: int | None = None,
        timeout_s: float | None = None,
    ) -> None:
        self._terminal = Terminal(cluster, key, replica, timeout_s)

    def sign_transfer(
        self,
        from_account: str,
        to_account: str,
        amount: int,
        remittance: str | bytes = b"",
        *,
        reference: str | None = None,
    ) -> Request:
        """Sign a transfer of `amount` minor units.

        With a `reference`, the same payment settles once, however often and with whichever of the
        bank's keys it is signed within the reference window. Without one, store the request before
        submitting it, and never sign the payment again while its result is not final.
        """
        if isinstance(amount, bool) or not hasattr(amount, "__index__"):
            raise TypeError(f"amount is {amount!r}, expected an int of minor units")
        if not 0 < amount < 2**64:
            raise ValueError(f"amount is {amount}, expected 1 to 2^64 - 1")
        data = remittance.encode() if isinstance(remittance, str) else remittance
        return self._terminal.sign_transfer(from_account, to_account, amount, data, reference)

    def submit_request(self, request: Request) -> Result:
        """Submit `request` and wait for its result. Repeating the call is safe at any age."""
        return self.submit_requests([request])[0]

    def submit_requests(self, requests: Iterable[Request]) -> list[Result]:
        """Submit many requests at once, and return their results in the same order.

        They execute independently and in any order. Each must execute before it expires, which by
        default is 30 s after it was signed.
        """
        requests = list(requests)
        results = self._terminal.submit_requests(requests)
        return [
            Result(request.id, Status(status), code, receipt)
            for request, (status, code, receipt) in zip(requests, results, strict=True)
        ]

    def read_balance(self, account: str) -> Result:
        """Read a balance with a proof. If the result is settled, `receipt.balance` holds it."""
        return self.submit_request(self._terminal.sign_balance(account))

    def look_up(self, request_id: str) -> Result:
        """Find out what became of this bank's request, or read a credit to this bank."""
        status, code, receipt = self._terminal.look_up(request_id)
        return Result(request_id, Status(status), code, receipt)

    def look_up_reference(self, reference: str, *, bank: int | None = None) -> Receipt | None:
        """Find the transfer that this bank settled under `reference` in the reference window.

        None is one replica's word, and such a transfer may still settle. `bank` is the key's, and
        is needed if the genesis does not list the key. It raises RefusedError or TimeoutError.
        """
        return self._terminal.look_up_reference(reference, bank)

    def read_statement(
        self,
        account: str,
        start: tuple[int, int] = (0, 0),
        row_limit: int = 100,
        *,
        with_receipts: bool = True,
    ) -> Page:
        """Read an account's debits and credits, each with its remittance and verified receipt.

        That no row is missing is one replica's word. Like the other reads of history, it raises
        RefusedError or TimeoutError; and InvalidReceiptError for a row that its receipt refutes.
        """
        return parse_page(*self._terminal.read_statement(account, start, row_limit, with_receipts))

    def read_feed(
        self,
        bank: int,
        start: tuple[int, int] = (0, 0),
        row_limit: int = 100,
        *,
        with_receipts: bool = True,
    ) -> Page:
        """Like `read_statement`, for all accounts of `bank`."""
        return parse_page(*self._terminal.read_feed(bank, start, row_limit, with_receipts))

    def read_net_positions(self, height: int | None = None) -> NetPositions:
        """Read the net positions after block `height` or the newest, on one replica's word."""
        return parse_net_positions(self._terminal.read_net_positions(height))
