"""Unpacks the answers in docs/lookup-vectors.json."""

import json
import unittest
from pathlib import Path

from arkverify.packed import unpack
from arkverify.verdicts import Rejected
from arkverify.wire import Reader, decode

VECTORS = json.loads((Path(__file__).parents[2] / "docs/lookup-vectors.json").read_bytes())["packed"]


class Packed(unittest.TestCase):
    def test_each_vector_gives_its_answer_or_none(self) -> None:
        self.assertTrue(VECTORS)
        for vector in VECTORS:
            with self.subTest(vector["name"]):
                reader, ask = Reader(bytes.fromhex(vector["checkpoint"] + vector["packed"])), decode(bytes.fromhex(vector["ask"]), Reader.ask)
                if "answer" in vector:
                    self.assertEqual(unpack(reader, ask).hex(), vector["answer"])
                else:
                    self.assertRaises(Rejected, unpack, reader, ask)
