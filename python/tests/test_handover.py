"""A stale lookup bears with a retired signer only until some server has shown that the handover is over."""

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
    def look_up(self, *answers):
        registry = read_genesis(json.dumps(FILE["genesis"]).encode())
        registry.accept(decode(bytes.fromhex(FILE["changes"][0]), Reader.certified))
        with patch.object(live, "addresses", lambda *_: answers), patch.object(live, "request_answer", lambda _, shown, *__: shown):
            return live.look_up_stale(registry, answers[0].items[0].record.name)

    def test_a_later_server_can_show_that_an_earlier_answer_rests_on_a_retired_key(self):
        outgoing, current = answer("no statements, and one retired signer of the checkpoint"), answer("statements that are signed for the scope of their roster")
        self.assertEqual(self.look_up(outgoing).version, 2)
        current.items.clear()  # It shows a checkpoint of the new roster, and no record.
        with self.assertRaises(ConnectionError):
            self.look_up(outgoing, current)
