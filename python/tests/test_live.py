"""Runs the verifier against 13 operator processes, of which 4 lie. It needs the programs that `make build` puts in bin/."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path
from unittest.mock import patch

from arkverify import Client
from arkverify.genesis import read_genesis
from arkverify.hashes import name_hash
from arkverify.live import Connection, ask_server
from arkverify.verdicts import Rejected

ROOT = Path(__file__).parents[2]
LIARS = {0, 3, 7, 11}
NO_OWNER = 4  # An exit code of ark.
PATIENCE = 300  # Seconds. It only keeps a broken run from hanging.


def until(condition):
    deadline = time.monotonic() + PATIENCE
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} never held")
        time.sleep(0.05)
    return result


class Live(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.dir = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.genesis = cls.dir / "lab/genesis.json"
        liars = [f"--liar={seat}=equivocate,forge,erase,stale" for seat in LIARS]
        lab = cls.enterClassContext(subprocess.Popen([ROOT / "bin/arklab", "up", "--dir", cls.dir / "lab", *liars], stdout=subprocess.PIPE))
        cls.addClassCleanup(lab.communicate)
        cls.addClassCleanup(lab.terminate)
        if b"ready" not in lab.stdout.readline():
            raise RuntimeError("the cluster did not start")
        cls.ark("keygen")
        cls.name = cls.claim_a_name()
        cls.ark("set", cls.name, "@ A 192.0.2.2")

    @classmethod
    def claim_a_name(cls):
        name = f"name-{time.monotonic_ns()}.ark"
        cls.ark("claim", name, "@ A 192.0.2.1", f"--out={name}.cert")
        return name

    @classmethod
    def ark(cls, *args, allowing=0):
        environment = os.environ | {"ARK_HOME": str(cls.dir / "home"), "ARK_GENESIS": str(cls.genesis)}
        done = subprocess.run([ROOT / "bin/ark", f"--timeout={PATIENCE}s", *args], cwd=cls.dir, env=environment, capture_output=True, text=True)
        if done.returncode not in (0, allowing):
            raise RuntimeError(done)

    def arkverify(self, *args):
        done = subprocess.run([sys.executable, "-m", "arkverify", self.genesis, *args], cwd=ROOT / "python", stdout=subprocess.PIPE)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def test_a_lookup_is_fresh(self):
        [present] = until(lambda: self.arkverify("lookup", self.name))
        self.assertEqual((present["fresh"]["version"], present["fresh"]["data"]), (2, "@ A 192.0.2.2\n"))
        self.assertEqual(until(lambda: self.arkverify("lookup", "nobody.ark")), [{"fresh": {"name": "nobody.ark", "version": 0}}])

    def test_a_name_is_served_with_its_manager_and_less_what_has_lapsed(self):
        def served():
            with contextlib.suppress(ConnectionError):
                return [f"{each.type} {each.value}" for each in Client(self.genesis, memory=False).served("managed").records]

        self.ark("claim", "plan", "ns A 192.0.2.9")
        self.ark("claim", "managed", "$INCLUDE plan.ark 1", "sub NS ns.plan.ark.")
        self.ark("set", "plan", "ns A 192.0.2.10")
        self.ark("set", "plan", "ns A 192.0.2.11")
        self.assertEqual(until(served), ["NS ns.plan.ark.", "A 192.0.2.11"])
        self.ark("add", "managed", "@ A 192.0.2.1")
        self.ark("release", "plan", "--yes")
        self.ark("claim", "plan", "ns A 203.0.113.66")
        self.assertEqual(until(served), ["A 192.0.2.1"])

    def test_a_typed_name_is_looked_up_and_its_owner_is_spelled_as_by_ark(self):
        [present] = until(lambda: self.arkverify("--memory", self.dir / "state", "lookup", self.name.removesuffix(".ark").upper()))
        self.assertEqual((present["fresh"]["name"], len(bytes.fromhex(*present["fresh"]["keys"]))), (self.name, 32))
        self.assertIn(*present["fresh"]["owner"], (self.dir / "home/owner.pub").read_text().split())

    def test_a_list_that_begins_at_a_liar_misses_no_claim_and_shows_no_free_name(self):
        name, free, client = self.claim_a_name(), [f"free-{number}.ark" for number in range(600)], Client(self.genesis, patience=1)

        def from_a_liar(call):
            client._favourites[0] = [client._registry.newest.operators[min(LIARS)].addrs[0].decode()]
            with contextlib.suppress(ConnectionError):
                return call([name, *free])

        with patch.object(Connection, "send", autospec=True, side_effect=Connection.send) as send:
            self.assertEqual(until(lambda: from_a_liar(client.available)), [False] + [True] * len(free))
            self.assertEqual([record and record.name for record in until(lambda: from_a_liar(client.lookup_all))], [name] + [None] * len(free))
            self.assertEqual(until(lambda: from_a_liar(lambda names: [client.lookup(names[1])])), [None])
        sent = b"".join(call.args[2] for call in send.call_args_list)
        self.assertEqual([each for each in [name, *free] if name_hash(each.encode())[:8] in sent], [name])
        revealed = until(lambda: from_a_liar(lambda names: client.lookup_all(names, reveal=True)))
        self.assertEqual([record and record.name for record in revealed], [name] + [None] * len(free))

    def test_a_stale_lookup_shows_no_server_a_free_name(self):
        with patch.object(Connection, "send", autospec=True, side_effect=Connection.send) as send:
            self.assertIsNone(Client(self.genesis, memory=False).lookup_stale("secret"))
        self.assertFalse(any(name_hash(b"secret.ark")[:8] in call.args[2] for call in send.call_args_list))

    def test_a_stale_lookup_is_marked_as_not_fresh(self):
        until(lambda: [result["not_fresh"]["version"] for result in self.arkverify("lookup", "--stale", self.name)] == [2])

    def test_the_honest_are_believed_and_the_liars_are_caught(self):
        registry = read_genesis(self.genesis.read_bytes())

        def shows_its_nature(seat):
            with contextlib.suppress(OSError):
                try:
                    record = ask_server(registry, registry.newest.operators[seat].addrs[0].decode(), self.name.encode(), patience=10)
                except Rejected as error:
                    self.assertIn(seat, LIARS, error)
                    return True
                self.assertEqual(record.version, 2)
                return seat not in LIARS

        for seat in range(13):
            until(lambda: shows_its_nature(seat))

    def test_saved_files_verify(self):
        self.ark("lookup", self.name, "--proof=present.proof", "--out=newest.cert")
        self.ark("lookup", "nobody", "--proof=absent.proof", allowing=NO_OWNER)
        expected = {f"{self.name}.cert": ("certified", 1), "newest.cert": ("certified", 2), "present.proof": ("was", 2), "absent.proof": ("was", 0)}
        for file, (kind, version) in expected.items():
            [result] = self.arkverify("verify", "--offline", self.dir / file)
            self.assertEqual(result[kind]["version"], version, file)
            self.assertEqual(until(lambda: self.arkverify("verify", self.dir / file)), [result])

    def test_a_former_owners_certificate_passes_only_offline(self):
        name = self.claim_a_name()
        certificate = self.dir / f"{name}.cert"
        until(lambda: self.arkverify("verify", certificate))
        self.ark("keygen", "buyer.key")
        self.ark("transfer", name, "--to=buyer.pub", "--yes")
        command = [sys.executable, "-m", "arkverify", self.genesis, "verify", certificate]

        def is_superseded():
            done = subprocess.run(command, cwd=ROOT / "python", capture_output=True, text=True)
            self.assertEqual((done.returncode, done.stdout), (1, ""))
            return "has changed since" in done.stderr

        until(is_superseded)
        self.assertEqual(len(self.arkverify("verify", "--offline", certificate)), 1)

    def test_evidence_convicts_only_liars(self):
        def gathered():
            self.claim_a_name()
            self.ark("evidence", "--out=lies.pem")
            return (self.dir / "lies.pem").exists()

        until(gathered)
        convicted = {result["convicts"] for result in self.arkverify("verify", self.dir / "lies.pem")}
        self.assertTrue(convicted and convicted <= LIARS, convicted)
