"""Lookups in a running registry (sections 8 and 9)."""

import random
import secrets
import socket
import ssl
import time
from contextlib import contextmanager, suppress

from .hashes import name_hash
from .packed import unpack
from .probes import Probes
from .registry import Registry
from .verdicts import Rejected, require
from .wire import Reader, ask_for, decode, expect, put_int, put_list

VERSION = 5
REFUSAL, ASK, PEEK, ANSWER, GET_ROSTERS, ROSTERS, FULL = 5, 6, 7, 8, 15, 16, 32
MAX_CHANGES = 4096  # In one message.
READ_CHANGE = 0.01  # Seconds, which is far more than reading a true change takes.

NOT_READY = 1
RETRY_SOON = 0.25


class NotReady(ConnectionError):
    """The server has just started, or is catching up, and may soon answer."""


def connect_to_any(places, patience):
    """Returns a TCP connection to the first of a host's addresses that takes one."""
    for *_, place in places[:-1]:
        with suppress(OSError):
            return socket.create_connection(place[:2], patience)
    return socket.create_connection(places[-1][-1][:2], patience)


class Connection:
    """A reader trusts no server, so it has no use for the server's key. One deadline covers all that it sends and reads."""

    def __init__(self, registry, address, shard, patience):
        self.deadline, self.last_id = time.monotonic() + patience, 0
        protocols = [f"ark/{version}/{registry.id[:8].hex()}/{shard}" for version in (VERSION, 0)]
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.minimum_version, tls.check_hostname, tls.verify_mode = ssl.TLSVersion.TLSv1_3, False, ssl.CERT_NONE
        tls.set_alpn_protocols(protocols)
        host, _, port = address.rpartition(":")
        try:
            began = time.monotonic()
            places = socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM)
            self.deadline += time.monotonic() - began  # The server is not to blame for this machine's resolver.
            self.socket = tls.wrap_socket(connect_to_any(places, patience))
        except UnicodeError as error:  # A roster may give any bytes for an address.
            raise ConnectionError("that is not a host and a port") from error
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # A request would otherwise wait 40 ms for an acknowledgement.
        if self.socket.selected_alpn_protocol() != protocols[0]:
            self.socket.close()
            raise ConnectionError(f"the server does not speak version {VERSION}")

    def request(self, kind, fields, reply_kind):
        """Returns a Reader at the field after the reply's id. Messages may grow, so nothing checks for bytes left over."""
        return self.reply({self.send(kind, fields)}, reply_kind)[1]

    def send(self, kind, fields):
        """Sends a request, and returns its id."""
        self.last_id += 1
        message = bytes([kind]) + put_int(self.last_id) + fields
        self.socket.sendall(len(message).to_bytes(4, "big") + message)
        return self.last_id

    def reply(self, ids, reply_kind):
        """Waits for a reply to any of some requests. Returns its id, and a Reader at the next field."""
        while True:
            size = int.from_bytes(self.receive(4), "big")
            expect(size <= 32 << 20, "a message is too large")
            reader = Reader(self.receive(size))
            kind = reader.take(1)[0]
            expect(kind != 0, "a message has type 0")
            if kind == FULL:
                raise ConnectionError("the server refused")
            if kind == REFUSAL and reader.int() in ids:
                _record, reason = reader.take(32), reader.int()
                raise (NotReady if reason == NOT_READY else ConnectionError)("the server refused")
            if kind == reply_kind and (number := reader.int()) in ids:
                return number, reader

    def receive(self, size):
        data = bytearray()
        while len(data) < size:
            left = self.deadline - time.monotonic()
            if left <= 0:
                raise TimeoutError("timed out")
            self.socket.settimeout(left)
            part = self.socket.recv(size - len(data))
            if not part:
                raise ConnectionError("the server hung up")
            data += part
        return bytes(data)


def follow_changes(registry, connection, after):
    """Accepts one message of the changes after a version of the roster, and returns the version with which that ends."""
    reply = connection.request(GET_ROSTERS, put_int(after), ROSTERS)
    began = time.monotonic()
    changes = reply.list(MAX_CHANGES, lambda: reply.certified(most_later=0))
    read = time.monotonic()
    registry.accept(*changes)
    # The server is not to blame for the time that the chain takes to read and verify. It is to blame for repeating or padding a known change.
    connection.deadline += min(read - began, READ_CHANGE * len({change.record.version for change in changes})) + time.monotonic() - read
    return changes[-1].record.version if changes else after


@contextmanager
def connect(registry, address, shard, patience):
    """Follows the changes of roster that one server knows, and yields a connection to it."""
    after = registry.handed  # What an earlier server has said is asked for again, since that may have been a forged branch.
    while True:
        # Each full message of changes has a connection of its own, since the server may hang up while that is verified.
        connection = Connection(registry, address, shard, patience)
        with connection.socket:
            reached = follow_changes(registry, connection, after)
            if reached - after < MAX_CHANGES - 1:  # A full message begins with the change that the others follow.
                yield connection
                return
        after = reached


def read_answer(reply, ask):
    """Returns the answer in a reply, unverified. The ask is None for a Peek."""
    is_packed, is_brief = divmod(reply.int(3), 2)
    require(not is_brief, "an answer lacks its checkpoint")
    if not is_packed:
        return reply.answer()
    require(ask, "an answer is packed that was not asked to be")
    return decode(unpack(reply, Reader(ask).ask()), Reader.answer)


def request_answer(registry, address, name, patience, kind, fields):
    """Follows the changes of roster that one server knows, and returns its answer, unverified."""
    with connect(registry, address, registry.shard_of(name_hash(name)), patience) as connection:
        return read_answer(connection.request(kind, fields, ANSWER), fields if kind == ASK else None)


def put_ask(ask):
    """Returns the fields of an Ask for a packed answer, from a reader that holds no checkpoint."""
    has, known, tree = put_int(0), put_list([put_int(0)] * len(ask.names)), bytes(8)
    return ask.bytes + has + known + tree


def ask_server(registry, address, name, patience):
    """Returns one server's fresh record of the name, or None if the name is absent."""
    ask = ask_for(name, secrets.token_bytes(16))
    return registry.check_answer(ask, request_answer(registry, address, name, patience, ASK, put_ask(ask)))


def is_awake(registry: Registry, address: str, shard: int, patience: float, fresh: bool) -> bool:
    """Reports whether a server answers a lookup of a random name, or with no need for that, replies at all. Nothing is learnt from the reply."""
    try:
        connection = Connection(registry, address, shard, patience)
        with connection.socket:
            if not fresh:
                connection.send(GET_ROSTERS, put_int(1 << 32))
                return bool(connection.receive(1))
            while registry.shard_of(name_hash(name := f"{secrets.token_hex(12)}.ark".encode())) != shard:
                pass
            connection.request(ASK, put_ask(ask_for(name, secrets.token_bytes(16))), ANSWER)
            return True
    except (Rejected, OSError):
        return False


def addresses(registry, name, patience=5, favourites=(), fresh=True):
    """Yields each mirror, then each seat's relays, and then each operator once. Any of them may show that the others have moved.

    Once one has been slow to fail, others may be too. They are then all probed at once, and only those that answer are yielded.
    """
    shard, tried, probes = registry.shard_of(name_hash(name)), set(), None
    while True:
        operators = random.sample(registry.newest.operators, len(registry.newest.operators))
        # An operator that has relays answers only a few names a second for all strangers together.
        of_seats = [relay for each in operators for relay in random.sample(each.relays, len(each.relays))] + [each.addrs[shard] for each in operators]
        untried = [each for each in [*favourites, *registry.mirrors, *(each.decode(errors="replace") for each in of_seats)] if each not in tried]
        address = probes.first_awake(untried) if probes else next(iter(untried), None)
        if address is None:
            return
        tried.add(address)
        began = time.monotonic()
        yield address
        if 0 < patience / 5 <= time.monotonic() - began:
            probes = probes or Probes(lambda address: is_awake(registry, address, shard, patience, fresh))


def peek_all(registry, name, patience):
    """Asks each server once. Returns the authentic records, and whether any server is catching up, or is in a change of key."""
    answers, records, catching_up = [], [], False
    for address in addresses(registry, name, patience, (), False):
        try:
            answers.append(request_answer(registry, address, name, patience, PEEK, name_hash(name)))
        except (Rejected, OSError) as error:
            catching_up |= isinstance(error, NotReady)
    registry.check_not_forked()
    # They are judged only now, by the rosters that all the servers together have shown. The oldest checkpoints come last.
    retired = False
    for answer in sorted(answers, key=lambda answer: answer.checkpoint.number == 0):
        if retired and answer.checkpoint.number == 0:
            break  # Any liar can show checkpoint 0, in which the name has not been claimed. It must not be left as the only answer.
        try:
            records.append(registry.check_authentic(ask_for(name, bytes(16)), answer))
        except Rejected as error:
            retired |= error.verdict == "retired"
    return records, catching_up or retired


def look_up_stale(registry, name, patience=5):
    """Returns the newest authentic record that any server has, or None if the name was absent. It is not proven fresh."""
    deadline = time.monotonic() + patience
    while True:
        records, catching_up = peek_all(registry, name, patience)
        if records:
            return max(records, key=lambda record: record.version if record else 0)
        if not catching_up or time.monotonic() > deadline:
            raise ConnectionError("no server has an authentic answer")
        time.sleep(RETRY_SOON)


def look_up(registry, name, patience=5):
    """Tries each server once, until one proves its answer."""
    failures = []
    for address in addresses(registry, name, patience):
        try:
            return ask_server(registry, address, name, patience)
        except (Rejected, OSError) as error:
            registry.check_not_forked()
            failures.append(f"{address}: {error}")
    raise ConnectionError("no server proved an answer:\n" + "\n".join(failures))
