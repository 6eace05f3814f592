"""Which typed names can be claimed."""

import json
import unittest
from pathlib import Path

from arkverify.spelling import claimable

NAMES = Path(__file__).parents[2] / "record/testdata/typed-names.json"


class Spelling(unittest.TestCase):
    def test_names_are_judged_as_the_operators_judge_them(self) -> None:
        for typed, name in json.loads(NAMES.read_bytes()).items():
            with self.subTest(typed):
                if name:
                    self.assertEqual(claimable(typed), name)
                else:
                    self.assertRaises(ValueError, claimable, typed)
