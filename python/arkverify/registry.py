"""What a reader trusts, and every check that rests on it (sections 2 to 7)."""

from dataclasses import dataclass

from . import ed25519
from .hashes import ZERO, find_leaf, list_root, name_hash
from .verdicts import as_invalid, require
from .wire import ROSTER, Reader, Slot, are_usable, ascends, decode, put_int, put_slot

ENDORSEMENT = 1


def read_roster(record):
    """Returns the lawful roster that a record holds."""
    with as_invalid("malformed"):
        roster = decode(record.data, Reader.roster)
    roster.record, roster.rescue = record, None
    roster.keys = [operator.key for operator in roster.operators]
    roster.seats = len(roster.keys)
    roster.quorum = roster.seats - (roster.seats - 1) // 3
    require(roster.seats >= 4 and len(record.keys) == roster.seats, "a roster needs 4 operators or more, each with an offline key")
    require(record.threshold == roster.quorum, "a roster's threshold is not a quorum")
    require(are_usable(roster.keys), "an operator's key is repeated or of small order")
    roster.shards = len(roster.operators[0].addrs)
    require(roster.shards and all(len(each.addrs) == roster.shards for each in roster.operators), "an operator lacks a shard's address")
    require(min(roster.rates) >= 10_000 and roster.burst_s >= 1, "a roster's budgets are too low")
    return roster


def follows(record, previous):
    if previous is None:
        return record.version == 1
    return (record.name, record.version, record.prev) == (previous.name, previous.version + 1, previous.digest)


def names(leaf_or_entry, record):
    return (leaf_or_entry.slot, leaf_or_entry.digest) == (record.slot, record.digest)


def signed_by(registry_id, key, purpose, fields, signature):
    return ed25519.verify(key, purpose.encode() + b"\0" + registry_id + fields, signature)


def owner_signed(registry_id, owner, purpose, fields, shares):
    return owner.keys and len(shares) == owner.threshold and ascends([share.index for share in shares]) and all(
        share.index < len(owner.keys) and signed_by(registry_id, owner.keys[share.index], purpose, fields, share.signature)
        for share in shares)


def check_holds(member, entry):
    item, place = b"\0" + entry.bytes, member.place
    if place:
        bundle = list_root(b"\2" + put_slot(entry.slot) + entry.digest, place.index, place.count, place.path)
        require(member.selection[place.index // 8] >> place.index % 8 & 1, "a run does not select the record")
        item = b"\1" + put_int(entry.kind) + put_int(entry.round) + bundle + put_int(place.count) + member.selection
    require(list_root(item, member.index, member.header.count, member.path) == member.header.root, "a member does not hold the entry")


@dataclass
class Registry:
    id: bytes
    enrolment_id: bytes
    imported: list
    mirrors: list
    rosters: list

    @property
    def newest(self):
        return self.rosters[-1]

    def roster(self, version):
        require(version >= 1, "there is no roster 0")
        require(version <= len(self.rosters), f"roster {version} is not known yet", "unknown-roster")
        return self.rosters[version - 1]

    def rescues_after(self, version):
        return [roster.rescue for roster in self.rosters[version:] if roster.rescue]

    def shard_of(self, name):
        return int.from_bytes(name[-4:], "big") % self.newest.shards

    # Section 2.

    def check_record(self, record, previous, certified=False):
        require(follows(record, previous), "a record does not follow the one before")
        signer = previous if previous and previous.keys else record
        ids = {self.id, self.enrolment_id} if certified and record.version == 1 else {self.id}
        require(any(owner_signed(each, signer, "ark/record", record.bytes, record.shares) for each in ids), "the owner has not signed a record")

    def check_link(self, record, previous):
        """Checks one step of a history, in which a known roster's record needs no signatures."""
        if not (follows(record, previous) and any(record.digest == roster.record.digest for roster in self.rosters)):
            self.check_record(record, previous, certified=True)

    def check_history(self, records):
        for record, previous in zip(records, [None] + records):
            self.check_link(record, previous)

    # Section 3.

    def accept(self, change):
        """Adds the next roster, or skips one that is known."""
        record, rescue, current = change.record, change.rescue, self.newest
        require(record.name == ROSTER, "a change is not of the roster")
        if record.version <= len(self.rosters):
            known = self.roster(record.version)
            require(record.digest == known.record.digest, "a change rivals a known roster")
            require(not rescue or known.rescue and known.rescue.bytes == rescue.bytes, "a rescue rivals a known change")
            return
        roster = read_roster(record)
        require((roster.label, roster.seats, roster.shards) == (current.label, current.seats, current.shards), "a change reshapes the registry")
        if rescue:
            require(follows(record, current.record) and not change.later, "a rescue does not follow the roster")
            require(len(rescue.restarts) == roster.shards, "a rescue does not restart each shard")
            require(owner_signed(self.id, current.record, "ark/rescue", record.digest + rescue.bytes, rescue.shares), "a rescue is not signed")
            roster.rescue = rescue
        else:
            self.check_record(record, current.record)
            seats = zip(zip(roster.keys, record.keys), zip(current.keys, current.record.keys))
            require(sum(new != old for new, old in seats) <= 1, "more than one seat changes hands")
            self.check_certified(change)
        self.rosters.append(roster)

    # Section 4.

    def check_signer(self, signed, purpose):
        """Returns the key that signed a header or a statement."""
        keys = self.roster(signed.roster).keys
        require(signed.seat < len(keys), "there is no such seat")
        require(signed_by(self.id, keys[signed.seat], purpose, signed.bytes, signed.signature), f"seat {signed.seat}'s signature is bad")
        return keys[signed.seat]

    def check_header(self, header):
        require(len(header.incarnations) == self.newest.seats, "a header does not list every incarnation")
        return self.check_signer(header, "ark/batch")

    def check_certificate(self, quorum, shard, slot, digest):
        entry, headers = quorum.entry, [member.header for member in quorum.members]
        require((entry.kind, entry.slot, entry.digest) == (ENDORSEMENT, slot, digest) and digest != ZERO, "a certificate is for something else")
        require(len(headers) == self.newest.quorum and ascends([header.seat for header in headers]), "the members are not a quorum in order")
        require(all((header.shard, header.roster) == (shard, headers[0].roster) for header in headers), "a member is of another shard or roster")
        keys = [self.check_header(header) for header in headers]
        for member in quorum.members:
            check_holds(member, entry)
        require(all(a.incarnations[b.seat] <= b.incarnations[b.seat] for a in headers for b in headers), "a member has lost its memory")
        require(not self.rescues_after(headers[0].roster), "a certificate is from before a rescue", "rescued")
        require(keys == [self.newest.keys[header.seat] for header in headers], "a member's key has left the roster", "retired")

    # Section 5.

    def check_checkpoint(self, checkpoint, shard):
        require(checkpoint.shard == shard < self.newest.shards, "a checkpoint is of another shard")
        if checkpoint.number == 0:
            is_first = checkpoint.digest == self.imported[shard] if self.imported else not any(checkpoint.bytes[1:])
            require(is_first and not checkpoint.certificate, "checkpoint 0 is not the genesis file's")
        elif checkpoint.certificate:
            self.check_certificate(checkpoint.certificate, shard, Slot(name_hash(b"@checkpoint"), checkpoint.number), checkpoint.digest)
        else:
            restarts = [rescue.restarts[shard].checkpoint.bytes for rescue in self.rescues_after(0)]
            require(checkpoint.bytes in restarts, "a checkpoint has no certificate, and is in no known rescue", "unknown-roster")
            require(checkpoint.bytes == restarts[-1], "a checkpoint is an earlier rescue's", "rescued")

    def check_certified(self, certified):
        require(not certified.rescue, "a rescue certifies only a change")
        chain = [certified.record] + certified.later
        require(all(map(follows, chain[1:], chain)), "a later record does not follow")
        newest, shard = chain[-1], self.shard_of(chain[-1].slot.name)
        if certified.certificate:
            self.check_certificate(certified.certificate, shard, newest.slot, newest.digest)
        else:
            leaf = find_leaf(certified.checkpoint.root, newest.slot.name, certified.path)
            require(leaf and names(leaf, newest), "the record is not the name's leaf")
            self.check_checkpoint(certified.checkpoint, shard)

    # Section 6.

    def check_answer(self, ask, answer):
        """Applies the reader's rule to an answer with one item. Returns the fresh record, or None if the name is absent."""
        require(len(answer.items) == 1, "expected one item")
        checkpoint, statements, item = answer.checkpoint, answer.statements, answer.items[0]
        self.check_checkpoint(checkpoint, checkpoint.shard)
        for statement in statements:
            require((statement.shard, statement.roster) == (checkpoint.shard, statements[0].roster), "a statement is of another shard or roster")
            require(list_root(ask.bytes, answer.index, statement.asks, answer.path) == statement.question, "a statement answers another ask")
            require(ascends([place for place, _ in statement.exceptions]), "a statement's exceptions are out of order")
            self.check_signer(statement, "ark/statement")
        require(item.position < len(ask.names), "an item was not asked for")
        self.check_item(item, ask.names[item.position], checkpoint)

        version = item.record.version if item.record else 0
        vouching = {each.seat for each in statements
                    if each.checkpoint <= checkpoint.number and dict(each.exceptions).get((answer.index, item.position), 0) <= version}
        require(len(vouching) >= self.newest.quorum, f"only {len(vouching)} seats vouch", "not-fresh")
        require(statements[0].roster == len(self.rosters), "the statements are of an old roster", "not-fresh")
        return item.record

    def check_item(self, item, name, checkpoint):
        require(self.shard_of(name) == checkpoint.shard, "the name is in another shard")
        leaf, record = find_leaf(checkpoint.root, name, item.path), item.record
        if item.certificate:
            require(record and record.slot.name == name, "an item is of another name")
            require(record.version > (leaf.slot.version if leaf else 0), "a certificate is no newer than the leaf")
            self.check_certificate(item.certificate, checkpoint.shard, record.slot, record.digest)
        else:
            require(names(leaf, record) if leaf and record else not leaf and not record, "the record is not the name's leaf")

    # Section 7.

    def check_evidence(self, evidence):
        """Returns the seat that the evidence convicts."""
        a, b = evidence.headers
        require(self.check_header(a) == self.check_header(b), "the headers are by different keys")
        require((a.seat, a.shard, a.incarnations[a.seat]) == (b.seat, b.shard, b.incarnations[b.seat]), "the headers are by different speakers")
        require(len(self.rescues_after(a.roster)) == len(self.rescues_after(b.roster)), "a rescue came between the headers")
        if evidence.said:
            for entry, member in evidence.said:
                check_holds(member, entry)
            (x, _), (y, _) = evidence.said
            require((x.kind, x.slot, x.round) == (y.kind, y.slot, y.round) and x.digest != y.digest, "the entries do not conflict")
        else:
            require(a.number == b.number > 0 and a.bytes != b.bytes, "the headers do not conflict")
        return a.seat
