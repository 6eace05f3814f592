"""A server that sends a manager's history one version at a time."""

import unittest
from types import SimpleNamespace as Struct
from unittest.mock import Mock

from arkverify.references import MAX_HISTORY, fetch_held_since
from arkverify.wire import Slot

NAME = bytes(32)


class ShortPages(unittest.TestCase):
    def test_only_a_whole_page_earns_more_time(self) -> None:
        chain = [Struct(slot=Slot(NAME, version), version=version, digest=version, prev=version - 1, keys=[b"key"]) for version in range(600, 0, -1)]
        for size, renewals in (1, 0), (MAX_HISTORY, 2):
            connection = Mock()
            connection.request.side_effect = [Mock(at=100, list=Mock(return_value=chain[at:at + size])) for at in range(1, len(chain), size)]
            self.assertEqual(list(fetch_held_since(chain[0], 1, Mock(), connection, [])), [{}] * renewals + [{NAME: True}])
