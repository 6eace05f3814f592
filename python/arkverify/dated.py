"""Proofs of what a name was at some past time (section 5, Dated proofs)."""

from types import SimpleNamespace as Struct
from typing import Any

from .hashes import find_leaf, list_root, name_hash
from .verdicts import require
from .wire import NAME, Reader, decode


def read_dated(reader: Reader) -> Struct:
    def page() -> Struct:
        return Struct(number=reader.int(), rows=reader.bytes(256 << 10), path=reader.list(64, reader.digest))

    return Struct(name=reader.bytes(255), at=reader.int(), version=reader.int(), checkpoint=reader.certified_checkpoint(),
                  path=reader.path(), held=reader.option(page), next=reader.option(page))


def check_dated(registry: Any, dated: Struct) -> None:
    """Sets the proof's record to the one that held, or None. The checkpoint's signers come last, since they may only be retired."""
    require(NAME.fullmatch(dated.name), "a dated proof needs a canonical name")
    checkpoint, name = dated.checkpoint, name_hash(dated.name)
    leaf = find_leaf(checkpoint.root, name, dated.path)
    newest = leaf.slot.version if leaf else 0
    require(dated.version <= newest and (checkpoint.time or 0) > dated.at, "the checkpoint does not show what followed that version")
    require(bool(dated.held) == (dated.version > 0) and bool(dated.next) == (dated.version < newest), "a dated proof has the wrong pages")
    dated.record = None
    if dated.held:
        dated.record, time = find_version(checkpoint, dated.held, dated.name, dated.version)
        require(time <= dated.at, "that version came after that time")
    if dated.next:
        _, time = find_version(checkpoint, dated.next, dated.name, dated.version + 1)
        require(time > dated.at, "the next version had come by that time")
    registry.check_checkpoint(checkpoint, registry.shard_of(name))


def find_version(checkpoint: Struct, page: Struct, name: bytes, version: int) -> tuple[Struct, int]:
    """Returns a page's record of some version, and the page's time."""
    require(list_root(page.rows, page.number, checkpoint.pages, page.path) == checkpoint.log_root, "a page is not the checkpoint's")
    rows = Reader(page.rows)
    time = rows.int()
    require(time and not rows.bytes(65536), "a page has no date")
    while True:
        require(rows.at < len(page.rows), "a page lacks its version")
        rows.int(2**64 - 1)  # Where the version before lies.
        raw = rows.bytes(65536)
        if name in raw:  # Another name's record may have an extension that this verifier cannot read.
            record = decode(raw, Reader.bare_record)
            if (record.name, record.version) == (name, version):
                return record, time
