"""The files that the command is given."""

import codecs
import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from test_vectors import FILE


class Files(unittest.TestCase):
    def setUp(self) -> None:
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.certificate = self.dir / "a.cert"
        (self.dir / "genesis.json").write_bytes(codecs.BOM_UTF8 + json.dumps(FILE["genesis"]).encode())

    def verify(self) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-B", "-m", "arkverify", f"--memory={self.dir}", str(self.dir / "genesis.json"),
                   "verify", "--offline", str(self.certificate)]
        return subprocess.run(command, capture_output=True, text=True, check=False, cwd=Path(__file__).parent.parent)

    def test_a_byte_order_mark_makes_no_difference(self) -> None:
        text = next(vector["text"] for vector in FILE["vectors"] if (vector["type"], vector["name"]) == ("file", "a certificate"))
        self.certificate.write_bytes(codecs.BOM_UTF8 + text.encode())
        self.assertIn("certified", json.loads(self.verify().stdout))

    def test_a_file_past_its_limit_is_refused(self) -> None:
        self.certificate.touch()
        os.truncate(self.certificate, 1 << 36)
        self.assertIn("is too large", self.verify().stderr)
