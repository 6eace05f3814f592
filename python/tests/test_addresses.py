"""Which servers a lookup turns to. It opens no connection."""

import json
import unittest
from types import SimpleNamespace
from unittest.mock import patch

from arkverify import live
from arkverify.genesis import read_genesis
from test_vectors import FILE

HONEST = "honest.example:1"


def seat_at(registry, addresses):
    registry.newest.operators = [SimpleNamespace(addrs=[address] * registry.newest.shards, relays=[]) for address in addresses]


class Addresses(unittest.TestCase):
    def setUp(self):
        self.registry = read_genesis(json.dumps(FILE["genesis"]).encode())
        self.registry.mirrors = []

    def test_an_address_that_is_no_host_is_one_server_that_fails(self):
        seat_at(self.registry, [b"a..example:1", b"a" * 64 + b".example:1", b"\xff.example:1"])
        for look_up in live.look_up, live.look_up_stale:
            with self.assertRaises(ConnectionError):
                look_up(self.registry, b"a.ark")

    def test_operators_are_sought_where_a_change_has_moved_them(self):
        def ask_server(registry, address, name, patience):
            if address == HONEST:
                return "the record"
            seat_at(registry, [HONEST.encode()])
            raise ConnectionError("the server showed the changes of roster, and then refused")

        seat_at(self.registry, [b"old.example:1"])
        with patch.object(live, "ask_server", ask_server):
            self.assertEqual(live.look_up(self.registry, b"a.ark"), "the record")

    def test_relays_are_asked_after_the_mirrors_and_before_the_operators(self) -> None:
        self.registry.mirrors = ["both.example:1"]
        seat_at(self.registry, [b"operator.example:1"])
        self.registry.newest.operators[0].relays = [b"both.example:1", b"relay.example:1"]
        self.assertEqual(list(live.addresses(self.registry, b"a.ark")), ["both.example:1", "relay.example:1", "operator.example:1"])
