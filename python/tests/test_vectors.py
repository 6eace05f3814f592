"""Judges docs/vectors.json as section 10 of the protocol says."""

import json
import unittest
from contextlib import suppress
from dataclasses import replace
from functools import cache
from pathlib import Path

from arkverify import ed25519
from arkverify.files import check_file
from arkverify.genesis import read_genesis
from arkverify.verdicts import Rejected, require
from arkverify.wire import Reader, decode

FILE = json.loads((Path(__file__).parents[2] / "docs/vectors.json").read_bytes())
FOR_OPERATORS = {"claim", "batch", "signed", "quorum", "loss"}


@cache
def registry_after(genesis, follow):
    registry = read_genesis(genesis.encode())
    for change in FILE["changes"][:follow]:
        registry.accept(decode(bytes.fromhex(change), Reader.certified))
    return registry


def judge(vector):
    """Returns the vector's value, or raises its verdict."""
    def field(name):
        return bytes.fromhex(vector.get(name, ""))

    shared = registry_after(json.dumps(vector.get("genesis", FILE["genesis"])), vector.get("follow", 0))
    registry, data, text = replace(shared, rosters=list(shared.rosters)), field("bytes"), vector.get("text", "")
    match vector["type"]:
        case "integer":
            return decode(data, Reader.int)
        case "signature":
            require(ed25519.verify(field("key"), field("message"), data), "the signature is bad")
            return 0
        case "record":
            record = decode(data, Reader.bare_record)
            registry.check_record(record, decode(field("previous"), Reader.bare_record) if field("previous") else None)
            return record.version
        case "genesis":
            return read_genesis(text.encode()).newest.seats
        case "certified":
            certified = decode(data, Reader.certified)
            registry.check_certified(certified)
            return certified.record.version
        case "checkpoint":
            checkpoint = decode(data, Reader.certified_checkpoint)
            registry.check_checkpoint(checkpoint, checkpoint.shard)
            return checkpoint.number
        case "roster":
            registry.accept(decode(data, Reader.certified))
            return len(registry.rosters)
        case "hearsay":
            lists, then = decode(data, lambda reader: (reader.list(16, lambda: reader.list(4096, lambda: reader.bytes(2**20))), reader.bytes(2**20)))
            registry.handed = len(registry.rosters)
            for changes in lists:
                with suppress(Rejected):
                    registry.accept(*(decode(change, Reader.certified) for change in changes))
            registry.check_certified(decode(then, Reader.certified))
            return len(registry.rosters)
        case "answer":
            record = registry.check_answer(decode(field("ask"), Reader.ask), decode(data, Reader.answer))
            return record.version if record else 0
        case "history":
            records = decode(data, lambda reader: reader.list(2**20, reader.record))
            registry.check_history(records)
            return len(records)
        case "evidence":
            return registry.check_evidence(decode(data, Reader.evidence))
        case "file":
            return len(check_file(registry, text))
    raise NotImplementedError(vector["type"])


class Vectors(unittest.TestCase):
    def test_each_gets_its_verdict(self):
        for vector in FILE["vectors"]:
            if vector["type"] in FOR_OPERATORS:
                continue
            with self.subTest(type=vector["type"], name=vector["name"]):
                try:
                    got, reason = ("ok", judge(vector)), None
                except Rejected as error:
                    got, reason = (error.verdict, 0), error
                self.assertEqual(got, (vector["verdict"], vector.get("value", 0)), reason)
