import datetime
import os
from collections.abc import Sequence
from os import PathLike
from typing import Any, TypeAlias, final

from wulan._events import RawEvent
from wulan._results import Row

_RawTerms: TypeAlias = tuple[str | None, int | None, int | None, bool]
_RawResult: TypeAlias = tuple[str, str | None, Receipt | None]
_RawRow: TypeAlias = tuple[Any, Receipt | None, ReturnLink | None]
_RawPage: TypeAlias = tuple[list[_RawRow], tuple[int, int], bool, list[RawEvent]]

class InvalidReceiptError(ValueError):
    """A receipt, a statement or a business day failed verification."""

class RefusedError(Exception):
    """The replicas refused a read. The arguments are the code and a message."""

class SignerError(Exception):
    """A token did not open or did not sign."""

def record_fork() -> None: ...

@final
class Currency:
    """An ISO 4217 code, and the decimal places that a minor unit stands for."""

    @property
    def code(self) -> str: ...
    @property
    def exponent(self) -> int: ...
    def format_amount(self, minor_units: int) -> str:
        """Format an exact decimal number without the code, such as "12.50" for 1250."""

@final
class ReturnLink:
    """The credit that a return sends back, and the ISO 20022 code of its reason."""

    @property
    def original_position(self) -> tuple[int, int]: ...
    @property
    def original_amount(self) -> int: ...
    @property
    def original_reference(self) -> str | None: ...
    @property
    def reason(self) -> str: ...

@final
class Cluster:
    """A genesis, and the signatures verified so far. Share one among a process's clients."""

    def __new__(cls, genesis_json: str) -> Cluster: ...
    @property
    def id(self) -> str:
        """The digest of the genesis."""

    @property
    def key_change_count(self) -> int:
        """How many certified changes of the members' keys and addresses are known."""

    @property
    def currency(self) -> Currency | None:
        """That of the genesis, or else the one that `Client.read_currency` has found."""

    def attach_change_file(self, path: str | PathLike[str]) -> None:
        """Load and verify the key changes in `path`, and store later ones there."""

    def verify_receipt(
        self,
        receipt_json: str,
        request: Request | None = None,
        *,
        reading_key_file: str | PathLike[str] | None = None,
        block_proof_json: str | None = None,
        allow_retired_keys: bool = False,
    ) -> Receipt:
        """Verify a receipt offline, and that it is the result of `request` if one is given.

        Raises InvalidReceiptError. A valid receipt may prove a rejection or a repeat: credit it
        only if `rejection` is None and `is_repeat` is false. The first receipt of a repeated
        transfer counts as its result only once that `Request` has been submitted. So does
        `return_window_ended`, because an equal return may have settled earlier.

        Once too few of its signers still have their keys, a holder of retired keys could have made
        it up. It then needs the `block_proof_json` that `wulan verify-receipt --save-block-proof`
        writes. Pass `allow_retired_keys` only for a receipt that you stored before that change.
        """

    def verify_statement(
        self, statement_json: str, *, allow_retired_keys: bool = False
    ) -> Statement:
        """Verify a statement offline. Raises InvalidReceiptError.

        It also raises if too few signers still have their keys. Export the statement again then,
        or pass `allow_retired_keys` for one that you stored before the key change.
        """

    def verify_closed_day(
        self,
        closed_day_json: str,
        *,
        block_proof_json: str | None = None,
        allow_retired_keys: bool = False,
    ) -> ClosedDay:
        """Verify a business day's positions offline, like a receipt. Raises InvalidReceiptError."""

@final
class Key:
    """A terminal's Ed25519 key. A client looks for `reading.key` and `tag.key` in `directory`."""

    def __new__(cls, seed: bytes, *, directory: str | PathLike[str] | None = None) -> Key: ...
    @staticmethod
    def open_token(
        module: str | PathLike[str],
        token: str,
        label: str,
        *,
        pin: str | None = None,
        pin_file: str | PathLike[str] | None = None,
        directory: str | PathLike[str] | None = None,
    ) -> Key:
        """Open the key `label` in a PKCS#11 token. Raises SignerError, as does a failed signature.

        The user PIN is `pin`, or else in `pin_file`, or else in WULAN_PKCS11_PIN.
        """

    @property
    def public_key(self) -> str: ...
    def request_enrolment(self, cluster: Cluster, bank: int) -> str:
        """Sign this key's consent to join `bank`, for `Client.sign_enrolment`."""

@final
class Request:
    """A signed request. Its bytes execute at most once, however often they are submitted."""

    @staticmethod
    def from_bytes(data: bytes) -> Request: ...
    def to_bytes(self) -> bytes: ...
    @property
    def id(self) -> str:
        """KEY:CREATED_AT:NONCE, as `Client.look_up` takes it."""

@final
class Receipt:
    """A verified proof of a request's outcome."""

    @property
    def request_id(self) -> str: ...
    @property
    def position(self) -> tuple[int, int]:
        """The block's height, and the entry's index in it. For a repeat, it is `first_position`."""

    @property
    def is_repeat(self) -> bool:
        """Whether this request changed nothing, because its operation had taken effect before."""

    @property
    def ledger_time_us(self) -> int: ...
    @property
    def transfer(self) -> tuple[str, str, int] | None:
        """The debited account, the credited account and the amount, of a transfer or a return."""

    @property
    def reference(self) -> str | None: ...
    @property
    def return_link(self) -> ReturnLink | None: ...
    @property
    def remittance(self) -> bytes | None:
        """The proven remittance, or None if this receipt lacks it or it is unreadable."""

    @property
    def is_unreadable(self) -> bool:
        """Whether the remittance is encrypted, and no available reading key decrypts it."""

    @property
    def first_position(self) -> tuple[int, int] | None:
        """If set, this request moved nothing: the same payment had settled at this position."""

    @property
    def reservation(self) -> tuple[int, int] | None:
        """The position of the reservation that this receipt ends, for a two-phase payment."""

    @property
    def decline_reason(self) -> str | None: ...
    @property
    def balance(self) -> int | None: ...
    @property
    def rejection(self) -> str | None:
        """The code of the rejection, or None if the request took effect."""

    def to_json(self) -> str: ...

@final
class Statement:
    """A verified statement: the balances around a period, and all rows in it."""

    @property
    def account(self) -> str | None:
        """None in the statement of a whole bank."""

    @property
    def bank(self) -> int: ...
    @property
    def day(self) -> int | None: ...
    @property
    def time_range_us(self) -> tuple[int, int] | None:
        """The start and the excluded end, if `day` is None."""

    @property
    def currency(self) -> Currency | None: ...
    @property
    def opening_balance(self) -> int: ...
    @property
    def closing_balance(self) -> int: ...
    def list_rows(self) -> list[Row]:
        """The statement proves them, so they have no `receipt`."""

    def to_camt053(
        self,
        *,
        account_map: str | os.PathLike[str] | None = None,
        date: datetime.date | None = None,
    ) -> str:
        """Format it as ISO 20022 XML, to be saved as UTF-8. A business day needs its `date`."""

    def to_json(self) -> str: ...

@final
class ClosedDay:
    """The verified net positions of a business day, by bank. They sum to zero."""

    @property
    def day(self) -> int: ...
    @property
    def date(self) -> str | None:
        """YYYY-MM-DD, if the calendar closed the day."""

    @property
    def height(self) -> int: ...
    @property
    def positions(self) -> list[int]: ...
    def to_json(self) -> str: ...

@final
class FeedStream:
    def receive_page(self) -> _RawPage | None: ...

@final
class Terminal:
    def __new__(
        cls,
        cluster: Cluster,
        key: Key,
        replica: int | None,
        timeout_s: float | None,
        reading_key_file: str | PathLike[str] | None,
        tag_key_file: str | PathLike[str] | None,
    ) -> Terminal: ...
    def sign_transfer(
        self,
        from_account: str,
        to_account: str,
        amount: int,
        remittance: bytes,
        reference: str | None,
        terms: _RawTerms,
    ) -> Request: ...
    def sign_addresses(self, peer_address: str, client_address: str) -> Request: ...
    def sign_return(
        self,
        credit: Receipt,
        amount: int | None,
        reason: str,
        reference: str,
        remittance: bytes,
        terms: _RawTerms,
    ) -> Request: ...
    def sign_admin_payment_bar(self, approver: str) -> Request: ...
    def read_currency(self) -> Currency | None: ...
    def sign_balance(self, account: str) -> Request: ...
    def sign_enrolment(
        self, enrolment: str, accounts: tuple[int, int] | None, max_amount: int | None
    ) -> Request: ...
    def sign_json(self, operation_json: str) -> Request: ...
    def sign_recall(
        self,
        endpoints: tuple[str, str, int],
        reference: str,
        remittance: bytes,
        is_answer: bool,
        terms: _RawTerms,
    ) -> Request: ...
    def answer_reservations(
        self, answers: list[tuple[tuple[int, int], str | None]]
    ) -> list[tuple[str, _RawResult]]: ...
    def read_liquidity(self, scope: str | int) -> tuple[str, Receipt]: ...
    def read_agents(self) -> list[tuple[str, str]]: ...
    def export_statement(
        self, scope: str | int, period: int | tuple[int, int], with_remittances: bool
    ) -> Statement: ...
    def pay_message(
        self,
        path: str | os.PathLike[str],
        account_map: str | os.PathLike[str] | None,
    ) -> tuple[Any, ...]: ...
    def read_closed_day(self, day: int) -> ClosedDay: ...
    def list_table(self, name: str) -> list[Any]: ...
    def submit_requests(self, requests: Sequence[Request]) -> list[_RawResult]: ...
    def look_up(self, request_id: str) -> tuple[str, _RawResult]: ...
    def look_up_reference(self, reference: str) -> tuple[_RawResult, tuple[int, int] | None]: ...
    def read_reference_rules(self) -> tuple[str, int, int]: ...
    def read_statement(
        self, account: str, start: tuple[int, int], row_limit: int, contents: tuple[bool, bool]
    ) -> _RawPage: ...
    def read_feed(
        self, bank: int, start: tuple[int, int], row_limit: int, contents: tuple[bool, bool]
    ) -> _RawPage: ...
    def stream_feed(
        self,
        bank: int,
        start: tuple[int, int],
        row_limit: int,
        contents: tuple[bool, bool],
        is_following: bool,
        with_events: bool,
    ) -> FeedStream: ...
    def confirm_replacement(self, replacement_json: str, timeout_s: float) -> None: ...
    def refresh_keys(self) -> int: ...
    def read_net_positions(self, height: int | None) -> str: ...
