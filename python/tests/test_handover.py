"""Stale lookups in an outage that follows a change of key."""

import json
import unittest
from unittest.mock import patch

from arkverify import live
from arkverify.genesis import read_genesis
from arkverify.wire import Reader, decode
from test_vectors import FILE


def answer(name):
    return decode(bytes.fromhex(next(vector for vector in FILE["vectors"] if vector["name"] == name)["bytes"]), Reader.answer)


class Handover(unittest.TestCase):
    def setUp(self):
        self.registry = read_genesis(json.dumps(FILE["genesis"]).encode())
        self.registry.accept(decode(bytes.fromhex(FILE["changes"][0]), Reader.certified))

    def look_up(self, *answers):
        with patch.object(live, "addresses", lambda *_: answers), patch.object(live, "request_answer", lambda _, shown, *__: shown):
            return live.look_up_stale(self.registry, answers[0].items[0].record.name)

    def test_a_later_server_can_show_that_an_earlier_answer_rests_on_a_retired_key(self):
        outgoing, current = answer("no statements, and one retired signer of the checkpoint"), answer("statements that are signed for the scope of their roster")
        self.assertEqual(self.look_up(outgoing).version, 2)
        current.items.clear()  # It shows a checkpoint of the new roster, and no record.
        with self.assertRaises(ConnectionError):
            self.look_up(outgoing, current)

    def test_a_server_that_is_not_ready_is_asked_again(self):
        outgoing = answer("no statements, and one retired signer of the checkpoint")
        with patch.object(live, "addresses", lambda *_: ["a:1"]), patch.object(live, "request_answer", side_effect=[live.NotReady(), outgoing]):
            self.assertEqual(live.look_up_stale(self.registry, outgoing.items[0].record.name, patience=3600).version, 2)
