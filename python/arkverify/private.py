"""Finds out whether names have ever been claimed, and shows them to nobody (section 6, Lookups that name nothing).

Hashes and branches are strings of 0 and 1 here, so that a branch holds the hashes that start with it.
"""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import groupby
from types import SimpleNamespace as Struct

from .batch import REQUESTS_AT_ONCE, new_ask
from .hashes import ZERO, parent, sha256
from .live import ANSWER, ASK, PEEK, Connection, put_ask, read_answer
from .registry import Registry
from .verdicts import require
from .wire import Reader, ascends, put_int, put_list

GET_LEAVES, LEAVES = 70, 71
MAX_BRANCHES = 64  # In one message.
BRANCHES_AT_ONCE = 16  # They take about 200 kB.
CROWD_BITS = 8  # A branch has 128 to 256 names on average.


def bits_of(digest: bytes) -> str:
    return f"{int.from_bytes(digest, 'big'):0{8 * len(digest)}b}"


def put_branch(branch: str) -> bytes:
    return put_int(len(branch)) + bytes(int(branch[at:at + 8].ljust(8, "0"), 2) for at in range(0, len(branch), 8))


def root_of(leaves: list[tuple[str, bytes]], depth: int) -> bytes:
    """Returns the hash of the node above some leaves, each of which is its name's bits and its encoding."""
    if len(leaves) < 2:
        return sha256(b"\2" + leaves[0][1]) if leaves else ZERO
    middle = bisect_left(leaves, "1", key=lambda leaf: leaf[0][depth])
    return parent(root_of(leaves[:middle], depth + 1), root_of(leaves[middle:], depth + 1))


def check_subtree(reader: Reader, root: bytes, branch: str) -> tuple[str, list[str]]:
    """Reads a Subtree that was sent for a branch. Returns the node that it is about, and the hashes of all the names below that."""
    siblings = reader.bytes(8192)
    leaves = [(bits_of(leaf.slot.name), leaf.bytes) for leaf in reader.list(4096, reader.leaf)]
    require(len(siblings) % 32 == 0, "a path has part of a sibling")
    node, names = branch.ljust(256, "0")[:len(siblings) // 32], [name for name, _ in leaves]
    require(ascends(names) and all(name.startswith(node) for name in names), "a leaf is out of its place")
    digest = root_of(leaves, len(node))
    for depth in reversed(range(len(node))):
        sibling = siblings[32 * depth:32 * depth + 32]
        digest = parent(sibling, digest) if node[depth] == "1" else parent(digest, sibling)
    require(digest == root, "the leaves do not lead to the checkpoint's root")
    return node, names


def fetch_horizon(registry: Registry, connection: Connection, shard: int) -> Struct:
    """Returns a checkpoint that holds every name of the shard which was claimed before the call."""
    ask = new_ask([shard.to_bytes(32, "big")])
    answer = read_answer(connection.request(ASK, put_ask(ask), ANSWER), ask.bytes)
    registry.check_authentic(ask, answer)
    registry.check_fresh(answer, lambda _: answer.checkpoint.number)
    return answer.checkpoint


class Crowd:
    """All the hashes in some branches. It is not told which are sought, so a server learns nothing by holding parts back."""

    def __init__(self, horizon: Struct, branches: list[str]) -> None:
        self.horizon, self.branches, self.unread = horizon, branches, branches
        self.names: set[str] = set()

    def request(self) -> bytes:
        """Returns the fields of the next GetLeaves."""
        return put_int(self.horizon.number) + put_list([put_branch(branch) for branch in self.unread[:MAX_BRANCHES]])

    def take(self, registry: Registry, reply: Reader) -> None:
        checkpoint = reply.certified_checkpoint()
        registry.check_checkpoint(checkpoint, self.horizon.shard)
        require(checkpoint.number >= self.horizon.number, "the checkpoint may lack a saved claim", "not-fresh")
        count = reply.int(min(len(self.unread), MAX_BRANCHES))
        require(count, "a reply has no subtree")
        answered, self.unread = self.unread[:count], self.unread[count:]
        for branch in answered:
            node, below = check_subtree(reply, checkpoint.root, branch)
            self.names.update(below)
            self.unread += [node[:depth] + "1" for depth in range(len(branch), len(node))]


def fetch_claimed(registry: Registry, connection: Connection, hashes: list[bytes]) -> Iterator[dict[bytes, bool]]:
    """Yields whether each of some ascending hashes of one shard has ever been claimed, for a few branches at a time."""
    horizon = fetch_horizon(registry, connection, registry.shard_of(hashes[0]))
    depth = max(0, horizon.names.bit_length() - CROWD_BITS)
    sought = {branch: list(names) for branch, names in groupby(hashes, lambda name: bits_of(name)[:depth])}
    branches = list(sought)
    unsent = [Crowd(horizon, branches[at:at + BRANCHES_AT_ONCE]) for at in range(0, len(branches), BRANCHES_AT_ONCE)]
    pending: dict[int, Crowd] = {}
    while unsent or pending:
        while unsent and len(pending) < REQUESTS_AT_ONCE:
            crowd = unsent.pop()
            pending[connection.send(GET_LEAVES, crowd.request())] = crowd
        number, reply = connection.reply(pending, LEAVES)
        crowd = pending.pop(number)
        crowd.take(registry, reply)
        if crowd.unread:
            unsent.append(crowd)
        else:
            yield {name: bits_of(name) in crowd.names for branch in crowd.branches for name in sought[branch]}


def is_in_checkpoint(registry: Registry, connection: Connection, name: bytes) -> bool:
    """Returns whether a hash is in one server's own checkpoint, which may be of any age."""
    ask = new_ask([registry.shard_of(name).to_bytes(32, "big")])
    answer = read_answer(connection.request(PEEK, ask.names[0], ANSWER), None)
    registry.check_authentic(ask, answer)
    crowd = Crowd(answer.checkpoint, [bits_of(name)[:max(0, answer.checkpoint.names.bit_length() - CROWD_BITS)]])
    while crowd.unread:
        crowd.take(registry, connection.request(GET_LEAVES, crowd.request(), LEAVES))
    return bits_of(name) in crowd.names
