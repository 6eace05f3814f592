"""Lookups of many names, which share their signatures (section 6)."""

import secrets
from collections.abc import Iterator
from types import SimpleNamespace as Struct

from .live import ANSWER, ASK, Connection, put_ask, read_answer
from .registry import Registry
from .verdicts import require
from .wire import put_list

ASK_NAMES = 512
REQUESTS_AT_ONCE = 8  # The next replies cross the network while one is verified.


def new_ask(hashes: list[bytes]) -> Struct:
    nonce = secrets.token_bytes(16)
    return Struct(nonce=nonce, names=hashes, bytes=nonce + put_list(hashes))


def fetch_records(registry: Registry, connection: Connection, hashes: list[bytes]) -> Iterator[dict[bytes, Struct | None]]:
    """Shows one server some hashes of its shard. Yields the fresh records of each ask, once the server has answered all of it."""
    unsent = [hashes[at:at + ASK_NAMES] for at in range(0, len(hashes), ASK_NAMES)]
    pending: dict[int, tuple[Struct, dict[bytes, Struct | None]]] = {}
    while unsent or pending:
        while unsent and len(pending) < REQUESTS_AT_ONCE:
            ask = new_ask(unsent.pop())
            pending[connection.send(ASK, put_ask(ask))] = ask, {}
        number, reply = connection.reply(pending, ANSWER)
        ask, found = pending[number]
        answer = read_answer(reply, ask.bytes)
        require(0 < len(answer.items) <= len(ask.names), "an answer has no items, or too many")
        registry.check_items(ask, answer)
        registry.check_fresh(answer)
        found.update((ask.names[item.position], item.record) for item in answer.items)
        if len(found) == len(ask.names):
            del pending[number]
            yield found
