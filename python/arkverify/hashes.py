"""Hashes, and the two kinds of tree (sections 1 and 5)."""

import hashlib

from .verdicts import require

ZERO = bytes(32)


def sha256(data):
    return hashlib.sha256(data).digest()


def hash_for(purpose, data):
    return sha256(purpose.encode() + b"\0" + data)


def name_hash(name):
    return hash_for("ark/name", name)


def parent(left, right):
    return sha256(b"\1" + left + right)


def list_root(item, index, count, path):
    """Returns the root that the path leads to, from the item at this index of a list."""
    require(index < count, "an index is beyond its list")
    node, siblings = sha256(b"\0" + item), list(path)
    while count > 1:
        if index % 2 == 1 or index + 1 < count:
            require(siblings, "a path is too short")
            sibling = siblings.pop(0)
            node = parent(sibling, node) if index % 2 == 1 else parent(node, sibling)
        index, count = index // 2, (count + 1) // 2
    require(not siblings, "a path is too long")
    return node


def find_leaf(root, name, path):
    """Returns the leaf of this name hash in the tree of names, or None if the path proves it absent."""
    require(all(len(sibling) == 32 for sibling in path.siblings), "a path has part of a sibling")
    node = sha256(b"\2" + path.end.bytes) if path.end else ZERO
    bits = f"{int.from_bytes(name, 'big'):0256b}"
    for bit, sibling in reversed(list(zip(bits, path.siblings))):
        node = parent(node, sibling) if bit == "0" else parent(sibling, node)
    require(node == root, "the path does not lead to the checkpoint's root")
    return path.end if path.end and path.end.slot.name == name else None
