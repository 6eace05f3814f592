"""Packed answers (section 6). Unpacking verifies nothing: the Answer that it gives is judged like any other."""

from collections import deque
from types import SimpleNamespace as Struct

from .hashes import ZERO, list_root, parent, sha256
from .verdicts import require
from .wire import Reader, put_bytes, put_int, put_list, put_short_ask, put_slot

MAX_SIBLINGS = 4096 * 256
MISFIT = "a packed answer does not fit its ask"


def unpack(reader: Reader, ask: Struct) -> bytes:
    """Reads a CertifiedCheckpoint and a Packed, for an ask that knew no level of the tree. Returns the encoding of the Answer."""
    start = reader.at
    shard = reader.certified_checkpoint().shard
    checkpoint = reader.data[start:reader.at]
    index, path, roster, asks = reader.int(4095), reader.list(32, reader.digest), reader.int(), reader.int(4096)
    statements, demands = [], put_int(0) + put_list([])
    for _ in range(reader.int(16)):
        seat, same = divmod(reader.int(31), 2)
        if not same:
            demands = reader.keeping_bytes(lambda: Struct(
                checkpoint=reader.int(), exceptions=reader.list(4096, lambda: (reader.int(4095), reader.int(4095), reader.int())))).bytes
        question = list_root(put_short_ask(ask), index, asks, path)
        statements.append(b"".join(map(put_int, (shard, roster, seat, asks))) + question + demands + reader.take(64))
    items = reader.list(4096, lambda: read_item(reader, ask.names))
    siblings = read_siblings(reader)
    require(len(items) <= len(ask.names), MISFIT)
    if items:
        walk(items, 0, siblings)
    require(not siblings, MISFIT)
    whole = [put_int(item.position) + put_bytes(b"".join(item.siblings)) + (b"\1" + item.end if item.end else b"\0") + item.shown for item in items]
    return put_int(index) + put_list(path) + put_list(statements) + checkpoint + put_list(whole)


def read_item(reader: Reader, names: list[bytes]) -> Struct:
    position, depth = reader.int(4095), reader.int(256)
    shown = reader.keeping_bytes(lambda: Struct(record=reader.option(reader.record), certificate=reader.option(reader.quorum)))
    if shown.record and not shown.certificate:
        end = put_slot(shown.record.slot) + shown.record.digest
    else:
        end = reader.option(lambda: reader.leaf().bytes)
    require(position < len(names), MISFIT)
    return Struct(position=position, name=names[position], siblings=[ZERO] * depth, end=end, shown=shown.bytes)


def read_siblings(reader: Reader) -> deque[bytes]:
    """Returns the siblings in the order of the walk, with the zeros put back."""
    data = reader.bytes(32 * MAX_SIBLINGS)
    require(len(data) % 32 == 0, MISFIT)
    sent = deque(data[at:at + 32] for at in range(0, len(data), 32))
    siblings: deque[bytes] = deque()
    for gap in reader.list(MAX_SIBLINGS, lambda: reader.int(MAX_SIBLINGS)):
        require(gap <= len(sent), MISFIT)
        siblings.extend([sent.popleft() for _ in range(gap)] + [ZERO])
    return siblings + sent


def walk(items: list[Struct], depth: int, siblings: deque[bytes]) -> bytes:
    """Fills in the siblings of the items whose paths pass through a node, and returns the node's hash."""
    if any(len(item.siblings) == depth for item in items):
        require(all(len(item.siblings) == depth for item in items), MISFIT)
        return sha256(b"\2" + items[0].end) if items[0].end else ZERO
    sides = [[item for item in items if item.name[depth // 8] >> (7 - depth % 8) & 1 == bit] for bit in (0, 1)]
    children = []
    for side in sides:
        require(side or siblings, MISFIT)
        children.append(walk(side, depth + 1, siblings) if side else siblings.popleft())
    for side, other in zip(sides, reversed(children), strict=True):
        for item in side:
            item.siblings[depth] = other
    return parent(*children)
