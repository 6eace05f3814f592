"""What a program calls: lookups by the names that people type, from whichever server proves its answers."""

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from os import PathLike
from pathlib import Path
from threading import RLock
from types import SimpleNamespace as Struct
from typing import Literal, TypeVar

from .batch import fetch_records
from .files import check_file, hand_over, read
from .genesis import read_genesis
from .hashes import name_hash
from .live import RETRY_SOON, Connection, NotReady, addresses, connect, look_up_stale
from .memory import open_memory
from .private import fetch_claimed, is_in_checkpoint
from .references import fetch_held_since, lapsed_servers, manager_of, served_records
from .registry import Registry
from .spelling import canonical, checksummed, claimable
from .verdicts import Rejected
from .wire import ROSTER, held_under
from .zonetext import DNSRecord

T = TypeVar("T")
Fetch = Callable[[Registry, Connection, list[bytes]], Iterator[dict[bytes, T]]]


@dataclass(frozen=True, slots=True)
class Record:
    """One version of a name. A released name has no keys. The data is only the owner's own text: see Client.served."""

    name: str
    version: int
    threshold: int
    keys: tuple[bytes, ...]
    data: bytes
    request: bytes | None = None  # The id of the request that made this version. Format 1 has none.
    tenure: bytes | None = None  # The same from a claim until the name is released.
    memo: bytes = b""

    @property
    def owner(self) -> list[str]:
        """The keys as the ark command prints them."""
        return [checksummed(key) for key in self.keys]


@dataclass(frozen=True, slots=True)
class Served:
    """What gateways serve for a name."""

    record: Record
    manager: Record | None  # The newest record of the name that it includes, if that line is in force.
    records: list[DNSRecord]
    lapsed: list[str]  # The name servers that are left out, because the name that they lie in has been released.


def public(found: Struct) -> Record:
    return Record(found.name.decode(), found.version, found.threshold, tuple(found.keys), found.data, found.request, held_under(found), found.memo)


def record_of(found: Struct | None) -> Record | None:
    return public(found) if found else None


def spelled(names: Iterable[str], spell: Callable[[str], str] = canonical) -> list[str]:
    if isinstance(names, str):  # Each of its letters would pass for a name.
        raise TypeError(f"expected a list of names, such as [{names!r}]")
    return [spell(name) for name in names]


class Client:
    """Reads a registry, and trusts only its genesis file and any genesis.rosters beside that. Threads that share a Client take turns.

    A call raises ValueError for a bad name, ConnectionError if no server proves an answer, and Rejected if the rosters have forked.
    """

    def __init__(self, genesis: str | PathLike[str], *, memory: str | PathLike[str] | Literal[False] | None = None, patience: float = 5) -> None:
        """patience is how many seconds a server has for each step, before the next is asked.

        memory is the directory that keeps the changes of roster, so that a later Client does not trust keys which this one knew to have
        retired. The default is the ark command's home. False uses no file: give it only if the genesis file is kept up to date instead.
        """
        path = Path(genesis)
        self._registry: Registry = read_genesis(read(path, 64 << 20))
        handed = path.with_name(path.name.removesuffix(".json") + ".rosters")
        if handed.exists():
            hand_over(self._registry, read(handed).decode("latin-1"))
        self._memory = None if memory is False else open_memory(memory, self._registry)
        self._patience, self._turn = patience, RLock()
        self._favourites: dict[int, list[str]] = {}  # By shard, the server that last answered.

    def lookup(self, name: str, *, reveal: bool = False) -> Record | None:
        """Returns a name's newest record, proven fresh, or None if it was never claimed. It is lookup_all for one name."""
        return self.lookup_all([name], reveal=reveal)[0]

    def lookup_all(self, names: Iterable[str], *, reveal: bool = False) -> list[Record | None]:
        """Returns the newest record of each name, in their order. Servers see a name's hash only if that has been claimed, now or in the past.

        reveal sends every hash at once, which spares up to 15 kB for each name. It is off because a server could then claim a free name first.
        Give it for names that you know to have been claimed, such as your own. See journal/private-by-default.md.
        """
        return [record_of(found) for found in self._look_up(spelled(names), reveal)]

    def served(self, name: str, *, reveal: bool = False) -> Served | None:
        """Returns a name's records with those of its manager, less any name server that has lapsed, or None if the name has no owner.

        Every name that this takes is proven fresh.
        """
        def look_up(other: str) -> Struct | None:
            return self._look_up([other], False)[0]

        def held_since(newest: Struct, since: int) -> bool:
            return bool(newest.keys) and (newest.version == since or self._gather([newest.name.decode()], partial(fetch_held_since, newest, since))[0])

        with self._hearing():
            [record] = self._look_up(spelled([name]), reveal)
            if not (record and record.keys):
                return None
            manager = manager_of(record, look_up, held_since)
            lapsed = lapsed_servers(record, manager, look_up)
            return Served(public(record), record_of(manager), served_records(record, manager, lapsed), lapsed)

    def _look_up(self, names: list[str], reveal: bool) -> list[Struct | None]:
        with self._hearing():
            while True:
                shown = names if reveal else self._public(names)
                roster = self._registry.newest
                records = dict(zip(shown, self._gather(shown, fetch_records), strict=True))
                if reveal or self._registry.newest is roster:  # Otherwise retired keys could have forged the absence of the others.
                    return [records.get(name) for name in names]

    def available(self, names: Iterable[str]) -> list[bool]:
        """Reports for each name whether it has no owner. It is as fresh and as private as lookup_all."""
        return [not (record and record.keys) for record in self.lookup_all(spelled(names, claimable))]

    def lookup_stale(self, name: str, *, reveal: bool = False) -> Record | None:
        """Is lookup for an outage. The record is certified, but may be a former owner's, and None says only that no server has the name."""
        spelt = canonical(name).encode()
        with self._hearing():
            if not reveal and spelt != ROSTER and not self._is_known(spelt):
                return None
            return record_of(look_up_stale(self._registry, spelt, self._patience))

    def _is_known(self, name: bytes) -> bool:
        """Reports whether any server proves that a name has been claimed. None of them is shown which name."""
        registry, digest, deadline = self._registry, name_hash(name), time.monotonic() + self._patience
        while True:
            is_absent = is_catching_up = is_changing = False
            for address in addresses(registry, name, self._patience, (), False):
                try:
                    with connect(registry, address, registry.shard_of(digest), self._patience) as connection:
                        if is_in_checkpoint(registry, connection, digest):
                            return True
                    is_absent = True
                except (Rejected, OSError) as error:
                    registry.check_not_forked()
                    is_catching_up |= isinstance(error, NotReady)
                    is_changing |= isinstance(error, Rejected) and error.verdict == "retired"
            # During a change of key, a liar's checkpoint 0 may be the only one that verifies.
            if is_absent and not is_changing:
                return False
            if not (is_changing or is_catching_up) or time.monotonic() > deadline:
                raise ConnectionError("no server has an authentic answer")
            time.sleep(RETRY_SOON)

    def check_file(self, text: str) -> list[tuple[str, Struct]]:
        """Verifies saved certificates, lookups or evidence, with no network. Returns the type and the structure of each block."""
        with self._hearing():
            return check_file(self._registry, text)

    @contextmanager
    def _hearing(self) -> Iterator[None]:
        """Surrounds whatever may bring a change of roster, which must be kept even if the call then fails."""
        with self._turn:
            try:
                yield
            finally:
                if self._memory:
                    self._memory.keep()

    def _public(self, names: list[str]) -> list[str]:
        """Returns the names that have ever been claimed, and the roster's. Its first change is no claim, so the horizon may lack that."""
        claimed = self._gather(names, fetch_claimed)
        return [name for name, is_claimed in zip(names, claimed, strict=True) if is_claimed or name == ROSTER.decode()]

    def _gather(self, names: list[str], fetch: Fetch[T]) -> list[T]:
        """Returns what fetch finds for each name, all of it proven under the newest roster."""
        hashes = [name_hash(name.encode()) for name in names]
        shards: dict[int, dict[bytes, str]] = {}
        for digest, name in sorted(zip(hashes, names, strict=True)):  # Neighbours in the tree share most of their paths.
            shards.setdefault(self._registry.shard_of(digest), {})[digest] = name
        found: dict[bytes, T] = {}
        while unfinished := [shard for shard, sought in shards.items() if not sought.keys() <= found.keys()]:
            self._ask_around(unfinished[0], shards[unfinished[0]], fetch, found)
        return [found[digest] for digest in hashes]

    def _ask_around(self, shard: int, sought: dict[bytes, str], fetch: Fetch[T], found: dict[bytes, T]) -> None:
        """Asks each server of a shard once for what is not yet found. It fails if none of them adds anything."""
        registry, failures, progress = self._registry, dict[str, Exception](), False
        for address in addresses(registry, next(iter(sought.values())).encode(), self._patience, self._favourites.pop(shard, [])):
            roster = registry.newest
            try:
                with connect(registry, address, shard, self._patience) as connection:
                    if registry.newest is roster:
                        for some in fetch(registry, connection, [digest for digest in sought if digest not in found]):
                            found.update(some)
                            connection.deadline, progress = time.monotonic() + self._patience, progress or bool(some)
                self._favourites[shard] = [address]
                return
            except (Rejected, OSError) as error:
                registry.check_not_forked()
                failures[address] = error
            finally:
                if registry.newest is not roster:  # What was found so far may be the work of keys that have turned out to be retired.
                    found.clear()
        if not progress:
            raise ConnectionError("no server proved an answer:\n" + "\n".join(f"{address}: {error}" for address, error in failures.items()))
