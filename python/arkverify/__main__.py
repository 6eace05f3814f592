"""Looks a name up, or verifies a file, trusting only the genesis file and any changes of roster in it, or in a genesis.rosters beside it. It writes JSON, and exits with 0 only if all is proven."""

import argparse
import codecs
import json
import sys
from pathlib import Path
from typing import Any

from .files import CERTIFICATE, LOOKUP, check_file, hand_over
from .genesis import read_genesis
from .live import look_up, look_up_stale
from .registry import Registry
from .verdicts import Rejected, require
from .wire import NAME


def describe(name, record):
    if record is None:
        return {"name": name.decode(), "version": 0}
    return {"name": name.decode(), "version": record.version, "threshold": record.threshold,
            "keys": [key.hex() for key in record.keys], "data": record.data.decode(errors="replace")}


def describe_block(kind, block):
    if kind == CERTIFICATE:
        return {"certified": describe(block.record.name, block.record)}
    if kind == LOOKUP:
        return {"was": describe(block.name, block.answer.items[0].record), "nonce": block.nonce.hex()}
    return {"convicts": block.headers[0].seat}


def check_owners(registry: Registry, blocks: list[tuple[str, Any]]) -> None:
    """A certificate stays valid after its name is sold, so each name must still have the owner that the file shows."""
    def owner(record: Any) -> tuple[int, list[bytes]]:
        return (record.threshold, list(record.keys)) if record else (0, [])

    shown = [(block.record.name, block.record) for kind, block in blocks if kind == CERTIFICATE]
    shown += [(block.name, block.answer.items[0].record) for kind, block in blocks if kind == LOOKUP]
    try:
        newest = {name: look_up(registry, name) for name in dict(shown)}
    except ConnectionError as error:
        raise ConnectionError(f"only a lookup shows who owns a name now; to check what it once was, add --offline: {error}") from error
    for name, record in shown:
        require(owner(record) == owner(newest[name]), f"the owner of {name.decode()} has changed since, so this is no proof of who owns it")


def read(path, limit=384 << 20):
    """Returns a file's bytes, less any byte order mark of UTF-8. A disk image that is named by a slip would otherwise take all memory."""
    too_large = f"{path} is too large: at most {limit} bytes are allowed"
    require(path.stat().st_size <= limit, too_large)
    with path.open("rb") as file:
        data = file.read(limit + 1)
    require(len(data) <= limit, too_large)
    return data.removeprefix(codecs.BOM_UTF8)


def main():
    parser = argparse.ArgumentParser(prog="arkverify", description=__doc__)
    parser.add_argument("genesis", type=Path)
    commands = parser.add_subparsers(dest="command", required=True)
    lookup = commands.add_parser("lookup")
    lookup.add_argument("name", type=str.encode, help="in canonical form, such as example.ark")
    # --stale still shows a record while fewer than 9 operators answer. It is off because that record may name a former owner. Give it in an
    # outage, when an old answer is better than none. No gain was measured; see journal/bugs/stale-between-keys.md.
    lookup.add_argument("--stale", action="store_true", help="for an outage: show a certified record that is not proven fresh")
    verify = commands.add_parser("verify")
    verify.add_argument("file", type=Path)
    # --offline needs no network. It is off because a seller's old certificate then passes. Give it to check what a name once was, and never
    # who owns it. See journal/safe-defaults.md.
    verify.add_argument("--offline", action="store_true", help="do not look the names up, so that a former owner's certificate passes too")
    args = parser.parse_args()
    if args.command == "lookup" and not NAME.fullmatch(args.name):
        parser.error("the name is not canonical")
    try:
        registry = read_genesis(read(args.genesis, 64 << 20))
        handed = args.genesis.with_name(args.genesis.name.removesuffix(".json") + ".rosters")
        if handed.exists():
            hand_over(registry, read(handed).decode("latin-1"))
        if args.command == "lookup" and args.stale:
            results = [{"not_fresh": describe(args.name, look_up_stale(registry, args.name))}]
        elif args.command == "lookup":
            results = [{"fresh": describe(args.name, look_up(registry, args.name))}]
        else:
            text = read(args.file).decode("latin-1")
            if not args.offline:
                check_owners(registry, check_file(registry, text))
            # The lookups may have brought a change of roster that retires the file's signers.
            results = [describe_block(*block) for block in check_file(registry, text)]
        require(results, "the file proves nothing")
    except (Rejected, OSError) as error:
        sys.exit(f"arkverify: {error}")
    for result in results:
        print(json.dumps(result))


main()
