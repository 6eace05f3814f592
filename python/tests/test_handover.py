"""How a reader learns of a change of key, and what its stale lookups then do."""

import base64
import json
import unittest
from types import SimpleNamespace
from unittest.mock import patch

from arkverify import live
from arkverify.genesis import read_genesis
from arkverify.verdicts import Rejected
from arkverify.wire import Reader, decode
from test_vectors import FILE


def answer(name):
    return decode(bytes.fromhex(next(vector for vector in FILE["vectors"] if vector["name"] == name)["bytes"]), Reader.answer)


class Handover(unittest.TestCase):
    def setUp(self):
        self.registry = read_genesis(json.dumps(FILE["genesis"]).encode())
        self.change = decode(bytes.fromhex(FILE["changes"][0]), Reader.certified)
        self.outgoing = answer("no statements, and one retired signer of the checkpoint")
        self.name = self.outgoing.items[0].record.name

    def look_up(self, *servers):
        """Each server is a function that returns its answer."""
        with patch.object(live, "addresses", lambda *_: servers), patch.object(live, "request_answer", lambda _, server, *__: server()):
            return live.look_up_stale(self.registry, self.name, patience=0)

    def test_a_later_server_can_show_that_an_earlier_answer_rests_on_a_retired_key(self):
        def informed():
            self.registry.accept(self.change)
            return self.outgoing

        self.assertEqual(self.look_up(lambda: self.outgoing).version, 2)
        with self.assertRaises(ConnectionError):
            self.look_up(lambda: self.outgoing, informed)

    def test_checkpoint_0_is_not_left_as_the_only_answer(self):
        self.registry.accept(self.change)
        empty = SimpleNamespace(checkpoint=SimpleNamespace(number=0))
        check = self.registry.check_authentic
        with patch.object(self.registry, "check_authentic", lambda ask, shown: None if shown is empty else check(ask, shown)):
            self.assertIsNone(self.look_up(lambda: empty))
            with self.assertRaises(ConnectionError):
                self.look_up(lambda: empty, lambda: self.outgoing)

    def test_a_server_that_is_not_ready_is_asked_again(self):
        with patch.object(live, "addresses", lambda *_: ["a:1"]), patch.object(live, "request_answer", side_effect=[live.NotReady(), self.outgoing]):
            self.assertEqual(live.look_up_stale(self.registry, self.name, patience=3600).version, 2)

    def test_a_server_that_is_in_a_change_of_key_is_asked_again(self):
        self.registry.accept(self.change)
        current = answer("statements that are signed for the scope of their roster")
        current.statements.clear()
        with patch.object(live, "addresses", lambda *_: ["a:1"]), patch.object(live, "request_answer", side_effect=[self.outgoing, current]) as asked:
            self.assertEqual(live.look_up_stale(self.registry, self.name, patience=3600).version, 2)
        self.assertEqual(asked.call_count, 2)


class ChangesInTheGenesisFile(unittest.TestCase):
    def read(self, changes):
        return read_genesis(json.dumps(FILE["genesis"] | {"changes": changes}).encode())

    def test_they_are_followed_and_trusted(self):
        registry = self.read([base64.b64encode(bytes.fromhex(change)).decode() for change in FILE["changes"][:2]])
        self.assertEqual((len(registry.rosters), registry.handed), (3, 3))

    def test_they_must_verify(self):
        first, second = (base64.b64encode(bytes.fromhex(change)).decode() for change in FILE["changes"][:2])
        for changes in ([], None, [second], [first[4:]], [first + "\n"], ["?"]):
            with self.subTest(changes=str(changes)[:20]), self.assertRaises(Rejected):
                self.read(changes)
