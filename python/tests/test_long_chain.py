"""How a lookup follows more changes of roster than one message holds. It opens no connection, and its clock is its own."""

import unittest
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import patch

from arkverify import live
from arkverify.wire import Reader

PATIENCE = 5


class LongChain(unittest.TestCase):
    def look_up(self, serve):
        """Asks a server that has the versions serve(after) for each GetRosters. Returns the newest that the reader has accepted."""
        now, newest, connections = 0, 1, 0

        def accept(*changes):
            nonlocal now, newest
            now += 2 * PATIENCE  # Thousands of changes take longer to verify than a server is given.
            newest = max([newest] + [change.record.version for change in changes])

        def connect(connection, registry, address, shard, patience):
            nonlocal connections
            connections += 1
            self.assertLess(connections, 10, "the reader asks without end")
            connection.deadline, connection.socket = now + patience, nullcontext()

        def request(connection, kind, fields, reply_kind):
            if now > connection.deadline:
                raise TimeoutError("timed out")
            if kind != live.GET_ROSTERS:
                return SimpleNamespace(int=lambda limit: 0, answer=lambda: "the answer")
            changes = [SimpleNamespace(record=SimpleNamespace(version=version)) for version in serve(Reader(fields).int())]
            return SimpleNamespace(list=lambda limit, element: changes, certified=None)

        registry = SimpleNamespace(handed=1, shard_of=lambda name: 0, accept=accept)
        with patch.multiple(live.Connection, __init__=connect, request=request), patch.object(live.time, "monotonic", lambda: now):
            self.assertEqual(live.request_answer(registry, "server.example:1", b"a.ark", PATIENCE, live.ASK, b""), "the answer")
        return newest

    def test_one_server_is_enough_for_a_chain_of_any_length(self):
        for newest in 1, 2, 4096, 4097, 4098, 8192, 8193, 10_000:
            with self.subTest(newest=newest):
                self.assertEqual(self.look_up(lambda after: range(max(after, 2), newest + 1)[:4096] if after < newest else []), newest)

    def test_a_liar_cannot_keep_the_reader_asking_with_full_messages_that_bring_little(self):
        self.look_up(lambda after: range(2, 4098))
        self.look_up(lambda after: [after + 1] * 4096)
