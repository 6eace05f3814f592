"""The other names that a name refers to, and whether each is still held by the claim that it was pinned to ("References")."""

from collections.abc import Callable, Iterator
from types import SimpleNamespace as Struct

from .live import Connection
from .merge import merge
from .registry import Registry
from .verdicts import require
from .wire import FORMAT_1_TENURE, Slot, held_under, put_slot
from .zonetext import DNSRecord, include_of, is_other_name, records_in

GET_HISTORY, HISTORY, MAX_HISTORY, HISTORY_BYTES = 11, 12, 256, 256 << 10
PINS, TENURE_BYTES = 1, 16


def listed_pin(record: Struct, target: str) -> bytes | None:
    rest: bytes = record.extensions.get(PINS, b"")
    while rest and rest[0] < 128 and len(rest) >= (end := 1 + rest[0] + TENURE_BYTES):
        name, tenure, rest = rest[1:end - TENURE_BYTES], rest[end - TENURE_BYTES:end], rest[end:]
        if name == target.encode():
            return tenure if any(tenure) else None
    return None


def fetch_held_since(newest: Struct, since: int, _registry: Registry, connection: Connection, _hashes: list[bytes]) -> Iterator[dict[bytes, bool]]:
    """Yields whether a name has had an owner in every version from one up to a verified record, whose hash links prove the others."""
    record = newest
    while record.keys and record.version > since:
        reply = connection.request(GET_HISTORY, put_slot(Slot(newest.slot.name, record.version - 1)), HISTORY)
        page = reply.list(MAX_HISTORY, reply.record)
        require(page, "a page of the history is empty")
        for earlier in page:
            require(earlier.digest == record.prev, "a hash link of the history is broken")
            record = earlier
            if not record.keys or record.version == since:
                break
        if len(page) == MAX_HISTORY or reply.at >= HISTORY_BYTES:
            yield {}  # Only a whole page earns the server more time, or it could send one version after another.
    yield {newest.slot.name: bool(record.keys)}


def manager_of(record: Struct, look_up: Callable[[str], Struct | None], held_since: Callable[[Struct, int], bool]) -> Struct | None:
    """Returns the newest record of the name that a record includes, if that line is in force."""
    if not (line := include_of(record.name.decode(), record.data)):
        return None
    name, since = line
    newest, pin = look_up(name), listed_pin(record, name)
    if not newest or newest.version < since or (pin and pin != held_under(newest)):
        return None
    return newest if held_since(newest, since) else None


def lapsed_servers(record: Struct, manager: Struct | None, look_up: Callable[[str], Struct | None]) -> list[str]:
    """Returns the name servers whose names are no longer held under their pins. Where both records have a server, the owner's pin counts."""
    domain, pins = record.name.decode(), dict[str, tuple[str, bytes]]()
    for source in filter(None, [record, manager]):
        for each in records_in(domain, source.data):
            target = ".".join(each.server.split(".")[-3:-1])
            if is_other_name(target, domain) and target != source.name.decode():
                # A server with no pin must not pass to a later claim, so it is tied to the tenure that all claims of format 1 share.
                pins.setdefault(each.server, (target, listed_pin(source, target) or FORMAT_1_TENURE))
    now = {target: held_under(look_up(target)) for target in {target for target, _ in pins.values()}}
    return [host for host, (target, pin) in pins.items() if pin != now[target]]


def served_records(record: Struct, manager: Struct | None, lapsed: list[str]) -> list[DNSRecord]:
    return merge(record.name.decode(), record.data, manager.data if manager else b"", lapsed)
