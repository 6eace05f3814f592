"""The cases that the gateways and the JavaScript are tested with too."""

import json
import unittest
from pathlib import Path

from arkverify.merge import merge
from arkverify.zonetext import include_of

CASES = json.loads((Path(__file__).parents[2] / "internal/gateway/zone/testdata/include.json").read_text())


class Merge(unittest.TestCase):
    def test_the_line_that_counts_is_found(self) -> None:
        for case in CASES["lines"]:
            with self.subTest(case["data"]):
                line = case["include"] and (case["include"]["name"], case["include"]["since"])
                self.assertEqual(include_of("a.ark", case["data"].encode()), line)

    def test_the_owners_records_win(self) -> None:
        for case in CASES["merges"]:
            with self.subTest(case["why"]):
                served = merge("a.ark", case["own"].encode(), case["included"].encode(), case.get("lapsed", []))
                self.assertEqual([f"{each.host.removesuffix('a.ark.').rstrip('.') or '@'} {each.type}" for each in served], case["served"])

    def test_a_name_server_is_known_however_it_is_spelt(self) -> None:
        for text in [rb"@ NS \110s.\072ost.ark.", rb"@ TYPE2 \# 13 026e7304686f737403 41524b00"]:
            self.assertEqual([each.server for each in merge("a.ark", text, b"")], ["ns.host.ark."])
