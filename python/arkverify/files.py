"""Saved certificates, lookups and evidence (section 5, Files)."""

import base64
import binascii
import codecs
import re
import string
from dataclasses import replace

from .dated import check_dated, read_dated
from .verdicts import Rejected, as_invalid, outdated, require
from .wire import NAME, Reader, ask_for, decode, expect

CHANGE, CERTIFICATE, LOOKUP, EVIDENCE = "ARK ROSTER V2", "ARK CERTIFICATE V2", "ARK LOOKUP V2", "ARK EVIDENCE V2"
DATED = "ARK DATED V2"
STRUCTURES = {CHANGE: Reader.certified, CERTIFICATE: Reader.certified, LOOKUP: Reader.lookup, EVIDENCE: Reader.evidence, DATED: read_dated}


def read(path, limit=384 << 20):
    """Returns a file's bytes, less any byte order mark of UTF-8. A disk image that is named by a slip would otherwise take all memory."""
    too_large = f"{path} is too large: at most {limit} bytes are allowed"
    require(path.stat().st_size <= limit, too_large)
    with path.open("rb") as file:
        data = file.read(limit + 1)
    require(len(data) <= limit, too_large)
    return data.removeprefix(codecs.BOM_UTF8)


def read_blocks(text):
    """Returns the type and the structure of each block. The text must be just what writing its blocks again would give."""
    text = text.replace("\r\n", "\n").strip(string.whitespace)
    found = re.findall(r"^-----BEGIN (.*)-----\n([^-]*)-----END \1-----$", text, re.MULTILINE)
    for kind, _ in found:
        require(kind in STRUCTURES or not re.fullmatch("ARK [A-Z]+ V[0-9]+", kind), f"this verifier does not read {kind}", "unsupported")
        expect(kind in STRUCTURES, f"a block is of type {kind}")
    try:
        blocks = [(kind, base64.b64decode(body.encode())) for kind, body in found]
    except binascii.Error as error:
        raise Rejected("malformed", "a block is not base 64") from error
    expect(text == "\n".join(write_block(kind, data) for kind, data in blocks), "the file is not plain PEM")
    kinds = [kind for kind, _ in blocks]
    expect(kinds == sorted(kinds, key=list(STRUCTURES).index), "the blocks are out of order")
    return [(kind, decode(data, STRUCTURES[kind])) for kind, data in blocks]


def write_block(kind, data):
    lines = "".join(base64.b64encode(data[at:at + 48]).decode() + "\n" for at in range(0, len(data), 48))
    return f"-----BEGIN {kind}-----\n{lines}-----END {kind}-----"


def check_file(registry, text):
    """Teaches the registry the file's changes, and returns its other blocks once they all verify."""
    blocks, reservations, records, checkpoints = read_blocks(text), [], [], []
    with as_invalid("retired", "rescued"):
        registry.accept(*(block for kind, block in blocks if kind == CHANGE))
    for kind, block in blocks:
        if kind == CERTIFICATE:
            reservation = outdated(registry.check_certified, block)
            reservations.append(reservation)
            if not reservation or reservation.verdict != "rescued":
                records += [block.record, *block.later]
                checkpoints += [block.checkpoint] if block.checkpoint else []
        elif kind == LOOKUP:
            reservations.append(outdated(check_lookup, registry, block))
            if block.answer.items[0].record and not registry.rescues_after(block.answer.statements[0].roster):
                records.append(block.answer.items[0].record)
                checkpoints.append(block.answer.checkpoint)
        elif kind == EVIDENCE:
            reservations.append(outdated(registry.check_evidence, block))
        elif kind == DATED:
            reservations.append(outdated(check_dated, registry, block))
    check_together(registry, records + [roster.record for roster in registry.rosters], checkpoints)
    if any(reservations):
        raise next(filter(None, reservations))
    return [(kind, block) for kind, block in blocks if kind != CHANGE]


def hand_over(registry, text):
    """Teaches the registry the changes that came with its genesis file, which are trusted as that is."""
    check_file(registry, text)
    registry.handed = len(registry.rosters)


def check_lookup(registry, lookup):
    require(NAME.fullmatch(lookup.name) and lookup.answer.statements, "a lookup needs a canonical name, and statements")
    version = lookup.answer.statements[0].roster
    require(version >= 1, "there is no roster 0")
    with as_invalid("retired", "rescued"):
        replace(registry, rosters=registry.rosters[:version]).check_answer(ask_for(lookup.name, lookup.nonce), lookup.answer)
    require(version == len(registry.rosters), "a lookup is of an old roster", "retired")


def check_together(registry, records, checkpoints):
    by_slot = {record.slot: record for record in records}
    by_number = {(each.shard, each.number): each for each in checkpoints}
    require(all(record.digest == by_slot[record.slot].digest for record in records), "two records are rivals")
    require(all(each.digest == by_number[each.shard, each.number].digest for each in checkpoints), "two checkpoints are rivals")
    for (name, version), record in by_slot.items():
        previous = by_slot.get((name, version - 1))
        if previous or version == 1:
            registry.check_link(record, previous)
