"""The encoding of every structure that a reader meets. Each method of Reader is one line of the document's grammar."""

import builtins
import re
from collections import namedtuple
from types import SimpleNamespace as Struct

from .ed25519 import has_small_order
from .hashes import hash_for, name_hash
from .verdicts import require

ROSTER = b"@roster"
NAME = re.compile(rb"(?!-)(?:(?=xn--)|(?!..--))[a-z0-9-]{1,63}(?<!-)\.ark|@roster")
FORMAT_1_TENURE = b"\x01ark/format-one\x01"  # All claims of format 1 share it.
INT31, INT53 = 2**31 - 1, 2**53 - 1
EARLY, WINNERS, CHECKPOINT = range(3)  # The kinds of entry that a reader must understand.

Slot = namedtuple("Slot", "name version")
Entry = namedtuple("Entry", "kind name number round digest")


def put_int(value):
    require(0 <= value <= INT53, "an integer is out of range")
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + put_int(value >> 7)


def put_bytes(data):
    return put_int(len(data)) + data


def put_list(items):
    return put_int(len(items)) + b"".join(items)


def put_slot(slot):
    return slot.name + put_int(slot.version)


def put_short_ask(ask):
    return ask.nonce + put_list([name[:12] for name in ask.names])


def put_entry(entry):
    return put_int(entry.kind) + entry.name + put_int(entry.number) + put_int(entry.round) + entry.digest


def expect(condition, reason):
    require(condition, reason, "malformed")


def decode(data, structure):
    """Reads the whole of data with a method of Reader."""
    reader = Reader(data)
    value = structure(reader)
    expect(reader.at == len(data), "bytes are left over")
    return value


class Reader:
    """Python evaluates arguments from left to right, so the fields of each Struct are read in the order written."""

    def __init__(self, data):
        self.data, self.at = data, 0

    # Section 1.

    def take(self, size):
        expect(self.at + size <= len(self.data), "the input is cut short")
        self.at += size
        return self.data[self.at - size:self.at]

    def int(self, limit=INT53):
        value = 0
        for shift in range(0, 56, 7):
            byte = self.take(1)[0]
            value |= (byte & 127) << shift
            if byte < 128:
                break
        expect(byte < 128 and value <= limit, "an integer exceeds its limit")
        expect(byte > 0 or shift == 0, "an integer is padded")
        return value

    def one(self):
        require(self.int() == 1, "an algorithm needs an upgrade", "unsupported")

    def bytes(self, limit):
        return self.take(self.int(limit))

    def list(self, limit, element):
        return [element() for _ in range(self.int(limit))]

    def option(self, element):
        return element() if self.int(1) else None

    def digest(self):
        return self.take(32)

    def key(self):
        self.one()
        return self.take(32)

    def extensions(self) -> dict[builtins.int, builtins.bytes]:
        """Returns the values by tag. An odd tag may be skipped, and no even one has a meaning yet."""
        values: dict[builtins.int, builtins.bytes] = {}
        for _ in range(self.int(16)):
            tag, value = self.int(INT31), self.bytes(65536)
            expect(tag > max(values, default=-1), "extensions are out of order")
            require(tag % 2 == 1, f"extension {tag} needs an upgrade", "unsupported")
            values[tag] = value
        return values

    def keeping_bytes(self, read):
        """Reads a Struct, and keeps its encoding with it for whatever hashes or signs it."""
        start = self.at
        struct = read()
        struct.bytes = self.data[start:self.at]
        return struct

    def with_signature(self, read):
        struct = self.keeping_bytes(read)
        struct.signature = self.take(64)
        return struct

    # Section 2.

    def slot(self):
        return Slot(self.digest(), self.int())

    def content(self):
        form = self.int()
        require(form in (1, 2), "a record's format needs an upgrade", "unsupported")
        name, version = self.bytes(255), self.int()
        prev = self.digest() if version > 1 else None
        start = self.at
        content = Struct(format=form, name=name, version=version, prev=prev,
                         threshold=self.int(INT31), keys=self.list(255, self.key), data=self.bytes(65536),
                         request=None, tenure=None, since=0, freed=0, memo=b"", extensions={})
        if form == 2:
            content.request, content.tenure = self.take(8), self.option(lambda: self.take(16))
            expect(content.tenure != bytes(16), "a tenure of zeros must be left out")
            content.since = 0 if content.tenure else self.int()
            content.before_freed = self.data[start:self.at]
            content.freed = self.int()
            start = self.at
            content.memo, content.extensions = self.bytes(65536), self.extensions()
            content.after_freed = self.data[start:self.at]
            expect(version > 1 or content.freed == 0, "version 1 follows no release")
        return content

    def share(self):
        index = self.int(15)
        self.one()
        return Struct(index=index, signature=self.take(64))

    def bare_record(self):
        """A record with no length before it, which must be all of the input."""
        expect(len(self.data) <= 65536, "a record is too large")
        record = self.keeping_bytes(self.content)
        record.shares = self.list(16, self.share)
        record.released_in = 0
        if self.at < len(self.data):
            record.released_in = self.int()
            expect(not record.keys and record.released_in > record.freed, "only a release has a date, which is later than the last")
        record.slot = Slot(name_hash(record.name), record.version)
        record.digest = hash_for("ark/digest", self.data)
        keys = record.keys
        expect(NAME.fullmatch(record.name) and record.version >= 1, "a record has a bad name or version")
        expect(len(keys) <= (16 if record.name == ROSTER else 8), "a record has too many keys")
        expect(len(record.data) + len(record.memo) <= 4096 or record.name == ROSTER, "a record has too much data")
        expect(record.name != ROSTER or record.format == 1, "a roster has format 1")
        expect(sum(map(len, record.extensions.values())) <= 1024, "a record's extensions are too large")
        expect(are_usable(keys), "a key is repeated or of small order")
        is_release = not keys and record.threshold == 0 and not (record.data or record.memo or record.extensions) and record.version > 1
        expect(is_release or 1 <= record.threshold <= len(keys), "a record has a bad threshold")
        expect(ascends([share.index for share in record.shares]), "a record's shares are out of order")
        return record

    def record(self):
        return decode(self.bytes(65536), Reader.bare_record)

    # Section 3.

    def roster(self):
        roster = Struct(label=self.bytes(255), rates=[self.int(INT31), self.int(INT31)], rejoin_checkpoints=self.int(INT31),
                        unicode=self.bytes(16), operators=self.list(16, self.operator))
        lists_relays = self.at < len(self.data)
        for operator in roster.operators:
            operator.relays = self.list(8, lambda: self.bytes(255)) if lists_relays else []
        roster.opening = self.opening() if self.at < len(self.data) else None
        roster.revision = self.revision() if self.at < len(self.data) else None
        if roster.revision and not any(vars(roster.opening).values()):  # It only fills its place.
            roster.opening = None
        return roster

    def revision(self) -> builtins.int:
        revision = self.int(INT31)
        expect(revision >= 3, "a revision before the third has no field")
        self.extensions()
        return revision

    def opening(self):
        return Struct(opens_at=self.int(), draw_until=self.int(253_402_300_799), draw_checkpoints=self.int(60),
                      claims_per_day=self.int(INT31), claims_burst=self.int(INT31))

    def operator(self):
        return Struct(name=self.bytes(64), country=self.bytes(8), key=self.key(), sealing_key=self.take(32),
                      addrs=self.list(64, lambda: self.bytes(255)))

    def rescue(self):
        rescue = self.keeping_bytes(lambda: Struct(restarts=self.list(64, self.restart)))
        rescue.shares = self.list(16, self.share)
        return rescue

    def restart(self):
        return Struct(after=self.int(), kept=self.int(), checkpoint=self.checkpoint())

    # Section 4.

    def entry(self):
        kind = self.int(7)
        return Entry(kind, self.digest() if kind == EARLY else b"", self.int(), self.int(), self.digest())

    def header(self):
        return self.with_signature(lambda: Struct(
            shard=self.int(63), roster=self.int(), epoch=self.int(), seat=self.int(15), number=self.int(),
            count=self.int(4096), root=self.digest()))

    def member(self):
        return Struct(header=self.header(), index=self.int(4095), path=self.list(32, self.digest))

    def place(self):
        return Struct(count=self.int(256), index=self.int(255), path=self.list(32, self.digest))

    def quorum(self):
        entry = self.entry()
        return Struct(entry=entry, place=self.place() if entry.kind == WINNERS else None, members=self.list(16, self.member))

    # Section 5.

    def checkpoint(self):
        def read():
            timed, shard = divmod(self.int(127), 64)
            return Struct(shard=shard, number=self.int(), prev=self.digest(), listed=self.digest(),
                          names=self.int(), root=self.digest(), pages=self.int(), log_root=self.digest(), fold=self.digest(),
                          time=self.int() if timed else None)

        checkpoint = self.keeping_bytes(read)
        expect(checkpoint.time != 0, "a checkpoint states the time 0")
        return checkpoint

    def certified_checkpoint(self):
        checkpoint = self.checkpoint()
        checkpoint.digest = hash_for("ark/checkpoint", checkpoint.bytes)
        checkpoint.certificate = self.option(self.quorum)
        return checkpoint

    def leaf(self):
        return self.keeping_bytes(lambda: Struct(slot=self.slot(), digest=self.digest()))

    def path(self):
        siblings = self.bytes(8192)
        return Struct(siblings=[siblings[at:at + 32] for at in range(0, len(siblings), 32)], end=self.option(self.leaf))

    def certified(self, most_later: int = 2**20):
        return self.keeping_bytes(lambda: self.certified_fields(most_later))

    def certified_fields(self, most_later: int):
        record, later, form = self.record(), self.list(most_later, self.record), self.int(2)
        return Struct(record=record, later=later,
                      checkpoint=self.certified_checkpoint() if form == 0 else None, path=self.path() if form == 0 else None,
                      certificate=self.quorum() if form == 1 else None,
                      rescue=self.rescue() if form == 2 else None)

    # Section 6.

    def ask(self):
        return self.keeping_bytes(lambda: Struct(nonce=self.take(16), names=self.list(4096, self.digest)))

    def statement(self):
        return self.with_signature(lambda: Struct(
            shard=self.int(63), roster=self.int(), seat=self.int(15), asks=self.int(4096), question=self.digest(),
            checkpoint=self.int(), exceptions=self.list(4096, lambda: ((self.int(4095), self.int(4095)), self.int()))))

    def item(self):
        return Struct(position=self.int(4095), path=self.path(), record=self.option(self.record), certificate=self.option(self.quorum))

    def answer(self):
        return Struct(index=self.int(4095), path=self.list(32, self.digest), statements=self.list(16, self.statement),
                      checkpoint=self.certified_checkpoint(), items=self.list(4096, self.item))

    def lookup(self):
        return Struct(name=self.bytes(255), nonce=self.take(16), answer=self.answer())

    # Section 7.

    def evidence(self):
        if self.int(1):
            said = [(self.entry(), self.member()) for _ in range(2)]
            return Struct(said=said, headers=[member.header for _, member in said])
        return Struct(said=None, headers=[self.header(), self.header()])


def as_version_1(claim: Struct, freed: int) -> bytes:
    """Returns the content of a claim of format 2, without the place that operators have given it."""
    return b"".join([put_int(2), put_bytes(claim.name), put_int(1), claim.before_freed, put_int(freed), claim.after_freed])


def signed_content(record: Struct) -> bytes:
    is_movable = record.format == 2 and record.keys and not record.tenure
    return as_version_1(record, 0) if is_movable else bytes(record.bytes)


def held_under(record: Struct | None) -> bytes | None:
    """Returns the tenure under which a record holds its name: a hash of its claim. A free name has none."""
    if record is None or not record.keys:
        return None
    if record.format == 1:
        return FORMAT_1_TENURE
    return bytes(record.tenure or hash_for("ark/tenure", as_version_1(record, record.freed))[:16])


def ask_for(name, nonce):
    return decode(nonce + put_list([name_hash(name)]), Reader.ask)


def ascends(values):
    return all(a < b for a, b in zip(values, values[1:]))


def are_usable(keys):
    return len(set(keys)) == len(keys) and not any(map(has_small_order, keys))
