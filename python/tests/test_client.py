"""Spelling, memory and the checks of a list's answers. Nothing here opens a connection."""

import json
import os
import tempfile
import unittest
from contextlib import nullcontext, suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock, patch

from arkverify import Client, Rejected, batch, canonical, client, private
from arkverify.files import CERTIFICATE, CHANGE, write_block
from arkverify.wire import Reader, decode
from test_vectors import FILE, registry_after


class Spelling(unittest.TestCase):
    def test_a_name_is_taken_as_people_type_it(self) -> None:
        for typed in "deleg", "Deleg.ARK", "deleg.ark.", "deleg.", "ＤＥＬＥＧ":
            self.assertEqual(canonical(typed), "deleg.ark")
        self.assertEqual([canonical(typed) for typed in ("ark", "Bücher", "straße.ark")], ["ark.ark", "xn--bcher-kva.ark", "xn--strae-oqa.ark"])

    def test_what_is_no_name_is_refused(self) -> None:
        for typed in "", ".ark", "www.deleg.ark", "a b", "a\n", "-a", "ab--c", "a" * 64, "STRAẞE", "☃", "\udcff":
            with self.subTest(ascii(typed)), self.assertRaisesRegex(ValueError, "is not a name"):
                canonical(typed)


class Offline(unittest.TestCase):
    def setUp(self) -> None:
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(patch.dict(os.environ, ARK_HOME=str(self.dir / "home")))
        self.genesis = self.dir / "genesis.json"
        self.genesis.write_text(json.dumps(FILE["genesis"]))

    def show(self, memory: str, kind: str, *blocks: bytes) -> None:
        Client(self.genesis, memory=self.dir / memory).check_file("\n".join(write_block(kind, block) for block in blocks))

    def test_a_restart_after_each_list_of_changes_alters_no_verdict(self) -> None:
        vectors = [vector for vector in FILE["vectors"] if vector["type"] == "hearsay" and not vector.keys() & {"follow", "genesis"}]
        self.assertLessEqual({"ok", "forked"}, {vector["verdict"] for vector in vectors})
        for number, vector in enumerate(vectors):
            reader, verdict = Reader(bytes.fromhex(vector["bytes"])), "ok"
            for _ in range(reader.int()):
                with suppress(Rejected):
                    self.show(str(number), CHANGE, *[reader.bytes(2**20) for _ in range(reader.int())])
            try:
                self.show(str(number), CERTIFICATE, reader.bytes(2**20))
                self.assertEqual(len(Client(self.genesis, memory=self.dir / str(number))._registry.rosters), vector["value"])
            except Rejected as error:
                verdict = error.verdict
            self.assertEqual(verdict, vector["verdict"], vector["name"])

    def test_a_client_remembers_in_the_home_unless_it_is_told_not_to(self) -> None:
        change = write_block(CHANGE, bytes.fromhex(FILE["changes"][0]))
        Client(self.genesis, memory=False).check_file(change)
        self.assertEqual((len(Client(self.genesis)._registry.rosters), (self.dir / "home").exists()), (1, False))
        Client(self.genesis).check_file(change)
        self.assertEqual([len(Client(self.genesis, memory=memory)._registry.rosters) for memory in (None, False)], [2, 1])

    def test_a_home_that_cannot_be_written_to_is_no_reason_to_refuse_a_change(self) -> None:
        (self.dir / "home").touch()
        reader = Client(self.genesis)
        with self.assertWarnsRegex(RuntimeWarning, "cannot be remembered"):
            reader.check_file(write_block(CHANGE, bytes.fromhex(FILE["changes"][0])))
        self.assertEqual(len(reader._registry.rosters), 2)
        self.assertRaises(OSError, Client, self.genesis, memory=self.dir / "home")

    def test_the_roster_is_looked_up_although_no_checkpoint_has_its_first_change(self) -> None:
        change = SimpleNamespace(name=b"@roster", version=2, threshold=0, keys=[], data=b"", request=None, memo=b"")

        def gather(names: list[str], fetch: object) -> list[object]:
            return [False if fetch is private.fetch_claimed else change for _ in names]

        reader = Client(self.genesis)
        with patch.object(reader, "_gather", gather):
            self.assertEqual([record and record.version for record in reader.lookup_all(["free", "@roster"])], [None, 2])

    def test_a_longer_chain_replaces_a_shorter_and_damage_is_reported(self) -> None:
        for change in FILE["changes"][:2]:
            self.show("state", CHANGE, bytes.fromhex(change))
        [kept] = self.dir.glob("state/*/*")
        kept.write_bytes(b"")
        self.assertRaisesRegex(OSError, "is damaged", self.show, "state", CHANGE)

    def test_a_change_that_could_not_be_stored_is_stored_by_a_later_call(self) -> None:
        reader = Client(self.genesis)
        with patch.object(os, "fsync", side_effect=OSError("the disk is full")), self.assertWarns(RuntimeWarning):
            reader.check_file(write_block(CHANGE, bytes.fromhex(FILE["changes"][0])))
        reader.available([])
        self.assertEqual((len(Client(self.genesis)._registry.rosters), len(list(self.dir.glob("home/*/*")))), (2, 1))

    def test_a_bad_list_is_refused_before_anything_is_sent(self) -> None:
        with patch.object(client, "connect", side_effect=AssertionError):
            self.assertRaises(TypeError, Client(self.genesis).available, "example")
            for name in "b c", "@roster", "xn--n3h":
                self.assertRaises(ValueError, Client(self.genesis).available, ["a", name])
            self.assertEqual(Client(self.genesis).available([]), [])

    def test_a_list_goes_on_at_the_next_server_but_keeps_nothing_from_before_a_change_of_roster(self) -> None:
        def connect(registry, address, *_):
            if address == "informed":
                registry.accept(decode(bytes.fromhex(FILE["changes"][0]), Reader.certified))
            return nullcontext(SimpleNamespace())

        def fetch(registry, _, hashes):
            yield dict.fromkeys(hashes[:1], len(registry.rosters))
            raise ConnectionError("the server hung up")

        names = [f"{letter}.ark" for letter in "abcdefgh"]
        with patch.multiple(client, connect=connect, addresses=lambda *_: ["behind", "informed"]):
            self.assertEqual(Client(self.genesis)._gather(names, fetch), [2] * len(names))


def replying(data: bytes) -> SimpleNamespace:
    """Returns a connection with one reply."""
    return SimpleNamespace(send=lambda *_: 1, reply=Mock(side_effect=[(1, Reader(data)), ConnectionError("the server hung up")]))


class Checks(unittest.TestCase):
    def test_a_batch_gives_each_answer_of_the_vectors_its_verdict(self) -> None:
        vectors = [vector for vector in FILE["vectors"] if vector["type"] == "answer" and vector["verdict"] not in ("malformed", "unsupported")]
        self.assertTrue(vectors)
        for vector in vectors:
            data, verdict = bytes.fromhex(vector["bytes"]), "ok"
            if len(decode(data, Reader.answer).items) > 1:  # Only a single lookup refuses that.
                continue
            registry = registry_after(json.dumps(vector.get("genesis", FILE["genesis"])), vector.get("follow", 0))
            ask = decode(bytes.fromhex(vector["ask"]), Reader.ask)
            try:
                with patch.object(batch, "new_ask", return_value=ask), suppress(ConnectionError):
                    for found in batch.fetch_records(registry, replying(b"\0" + data), ask.names):
                        self.assertEqual(list(found), ask.names)
            except Rejected as error:
                verdict = error.verdict
            self.assertEqual(verdict, vector["verdict"], vector["name"])

    def test_a_subtree_checks_only_if_it_is_whole(self) -> None:
        vectors = json.loads((Path(__file__).parents[2] / "docs/lookup-vectors.json").read_bytes())["subtrees"]
        self.assertTrue(vectors)
        for vector in vectors:
            encoded = bytes.fromhex(vector["branch"])
            branch = private.bits_of(encoded[1:])[:encoded[0]]
            self.assertEqual(private.put_branch(branch), encoded)
            with self.subTest(vector["name"]), nullcontext() if vector.get("checks") else self.assertRaises(Rejected):
                private.check_subtree(Reader(bytes.fromhex(vector["subtree"])), bytes.fromhex(vector["root"]), branch)

    def test_leaves_from_before_the_horizon_are_refused(self) -> None:
        registry, empty_tree = SimpleNamespace(check_checkpoint=lambda *_: None), bytes(165) + b"\1\0\0"
        at, after = (private.Crowd(SimpleNamespace(shard=0, number=number), [""]) for number in (0, 1))
        at.take(registry, Reader(empty_tree))
        self.assertEqual((at.names, at.unread), (set(), []))
        self.assertRaisesRegex(Rejected, "not-fresh", after.take, registry, Reader(empty_tree))

    def test_a_part_of_a_branch_leaves_all_the_rest_to_be_read(self) -> None:
        crowd = private.Crowd(SimpleNamespace(shard=0, number=0), ["01", "11"])
        with patch.object(private, "check_subtree", return_value=("0100", [])):
            crowd.take(SimpleNamespace(check_checkpoint=lambda *_: None), Reader(bytes(165) + b"\1"))
        self.assertEqual(sorted(crowd.unread), ["0101", "011", "11"])
