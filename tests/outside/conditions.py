"""What the checker is told about a run, beside the client's record."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

JsonObject = dict[str, Any]
AuditResults = dict[str, JsonObject]
"""The output of `wulan audit --json`, by file name."""

SECOND_US = 1_000_000
# Every other kind of fault makes its replica Byzantine.
OUTAGE_KINDS = frozenset(
    {"crash", "wipe", "rollback", "pause", "isolate", "slow_host", "replace_keys"}
    | {"power_loss", "one_way_partition", "clock_step"}
)
# Two syncs, two ticks and a verification, which a round has beside its round trip.
ROUND_PROCESSING_US = 10_000


@dataclass(frozen=True)
class Fault:
    """A replica is faulty from `start_us` until it votes again, at `end_us`."""

    kind: str
    replica: int
    start_us: int
    end_us: int


@dataclass(frozen=True)
class Conditions:
    audits: AuditResults
    faults: tuple[Fault, ...]
    round_us: int
    summary: JsonObject | None = None
    """The lab's `summary.json`, if the lab has ended."""

    def get_byzantine_members(self) -> frozenset[int]:
        return frozenset(fault.replica for fault in self.faults if fault.kind not in OUTAGE_KINDS)

    def list_faulty_sets(self, start_us: int, end_us: int) -> list[set[int]]:
        """Returns the faulty members at `start_us`, and at each fault's start up to `end_us`."""
        times = [fault.start_us for fault in self.faults if start_us < fault.start_us <= end_us]
        return [
            {fault.replica for fault in self.faults if fault.start_us <= time <= fault.end_us}
            for time in [start_us, *times]
        ]


def parse_conditions(
    audits: AuditResults, summary: JsonObject, run: JsonObject, host_faults: Iterable[JsonObject]
) -> Conditions:
    """`run` is the lab's `run.json`. `host_faults` have the fields of the summary's `faults`."""

    def parse_fault(fields: JsonObject) -> Fault:
        end_s = fields["end_s"] + (fields.get("voting_after_s") or 0)
        times = (run["started_at"] + int(time * SECOND_US) for time in (fields["start_s"], end_s))
        return Fault(fields["kind"], fields["replica"], *times)

    phases = run["scenario"]["phase"]
    links = phases + [link for phase in phases for link in phase["link"]]
    round_trip_ms = sum(max(link[key] or 0 for link in links) for key in ("rtt_ms", "jitter_ms"))
    faults = tuple(map(parse_fault, [*summary["faults"], *host_faults]))
    return Conditions(audits, faults, int(1000 * round_trip_ms) + ROUND_PROCESSING_US, summary)
