"""A server that makes its changes of roster slow to read gains no time by that. It opens no connection."""

import json
import unittest
from types import SimpleNamespace
from unittest.mock import patch

from arkverify import live
from arkverify.genesis import read_genesis
from arkverify.verdicts import Rejected
from arkverify.wire import Reader, put_list
from test_vectors import FILE

CHANGE = bytes.fromhex(FILE["changes"][0])


def time_gained(changes: list[bytes]) -> float:
    connection = SimpleNamespace(deadline=0, request=lambda *_: Reader(put_list(changes)))
    live.follow_changes(read_genesis(json.dumps(FILE["genesis"]).encode()), connection, 1)
    return connection.deadline


class Padding(unittest.TestCase):
    def test_a_known_change_with_later_versions_is_refused(self) -> None:
        reader = Reader(CHANGE)
        reader.record()
        record, proof = CHANGE[:reader.at], CHANGE[reader.at + 1:]
        time_gained([CHANGE, record + put_list([]) + proof])
        self.assertRaises(Rejected, time_gained, [CHANGE, record + put_list([record]) + proof])

    def test_a_minute_spent_reading_copies_of_one_change_counts_against_the_server(self) -> None:
        with patch.object(live.time, "monotonic", side_effect=[0, 60, 60]):
            self.assertLess(time_gained([CHANGE] * 200), 1)
