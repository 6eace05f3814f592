"""Servers that take a connection and say nothing, as a paused process does."""

import json
import socket
import tempfile
import time
import unittest
from pathlib import Path
from unittest.mock import patch

from arkverify import Client, live
from test_addresses import seat_at
from test_vectors import FILE

PATIENCE = 0.5


class HungServers(unittest.TestCase):
    def setUp(self) -> None:
        genesis = Path(self.enterContext(tempfile.TemporaryDirectory())) / "genesis.json"
        genesis.write_text(json.dumps(FILE["genesis"]))
        self.client = Client(genesis, memory=False, patience=PATIENCE)
        self.hung = [f"127.0.0.1:{self.enterContext(socket.create_server(('127.0.0.1', 0))).getsockname()[1]}" for _ in range(18)]
        self.client._registry.mirrors = self.hung[:5]
        seat_at(self.client._registry, [address.encode() for address in self.hung[5:]])

    def test_they_are_not_waited_for_one_by_one(self) -> None:
        for call in self.client.lookup, self.client.lookup_stale:
            began = time.monotonic()
            self.assertRaises(ConnectionError, call, "a")
            self.assertLess(time.monotonic() - began, 8 * PATIENCE)

    def test_all_that_are_awake_are_still_asked(self) -> None:
        awake, probe = {self.hung[4], self.hung[17]}, live.is_awake
        asked = []
        with patch.object(live, "is_awake", lambda registry, address, *rest: address in awake or probe(registry, address, *rest)):
            for address in live.addresses(self.client._registry, b"a.ark", PATIENCE):
                asked.append(address)
                time.sleep(0 if address in awake else PATIENCE)
        self.assertEqual(sorted(asked), sorted({self.hung[0], *awake}))

    def test_a_server_that_waits_for_hung_operators_is_asked_only_for_stale_records(self) -> None:
        with patch.object(live, "Connection") as connection:
            connection.return_value.socket.__exit__.return_value = False
            connection.return_value.request.side_effect = ConnectionError("the server refused")
            self.assertEqual([live.is_awake(self.client._registry, "a:1", 0, PATIENCE, fresh) for fresh in (True, False)], [False, True])
