"""Looks names up, or verifies a file, trusting only the genesis file and any changes of roster in it, or in a genesis.rosters beside it. It writes JSON, and exits with 0 only if all is proven."""

import argparse
import json
import sys
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from .client import Client
from .files import CERTIFICATE, DATED, LOOKUP, read
from .spelling import canonical, checksummed, claimable
from .verdicts import Rejected, require

TAKEN = 3  # The exit code that "ark available" has too.


def describe(name, record):
    if record is None:
        return {"name": name, "version": 0}
    return {"name": name, "version": record.version, "threshold": record.threshold, "owner": [checksummed(key) for key in record.keys],
            "keys": [key.hex() for key in record.keys], "data": record.data.decode(errors="replace")}


def describe_block(kind, block):
    if kind == CERTIFICATE:
        return {"certified": describe(block.record.name.decode(), block.record)}
    if kind == LOOKUP:
        return {"was": describe(block.name.decode(), block.answer.items[0].record), "nonce": block.nonce.hex()}
    if kind == DATED:
        return {"was": describe(block.name.decode(), block.record), "at": datetime.fromtimestamp(block.at / 1000, timezone.utc).isoformat()}
    return {"convicts": block.headers[0].seat}


def check_owners(client: Client, blocks: list[tuple[str, Any]]) -> None:
    """A certificate stays valid after its name is sold, so each name must still have the owner that the file shows."""
    def owner(record: Any) -> tuple[int, list[bytes]]:
        return (record.threshold, list(record.keys)) if record else (0, [])

    shown = [(block.record.name, block.record) for kind, block in blocks if kind == CERTIFICATE]
    shown += [(block.name, block.answer.items[0].record) for kind, block in blocks if kind == LOOKUP]
    try:
        # This brings any change of roster that has retired the signers of a dated proof.
        client.lookup_all(block.name.decode() for kind, block in blocks if kind == DATED)
        newest = dict(zip(dict(shown), client.lookup_all(name.decode() for name in dict(shown))))
    except ConnectionError as error:
        raise ConnectionError(f"only a lookup shows who owns a name now; to check what it once was, add --offline: {error}") from error
    for name, record in shown:
        require(owner(record) == owner(newest[name]), f"the owner of {name.decode()} has changed since, so this is no proof of who owns it")


def main():
    parser = argparse.ArgumentParser(prog="arkverify", description=__doc__)
    parser.add_argument("genesis", type=Path)
    parser.add_argument("--memory", type=Path, metavar="DIR", help="where to remember the changes of roster (default: $ARK_HOME or ~/.ark)")
    commands = parser.add_subparsers(dest="command", required=True)
    lookup = commands.add_parser("lookup")
    for command in lookup, commands.add_parser("available"):
        command.add_argument("names", nargs="+", metavar="name", help="such as example or example.ark")
    # --stale still shows a record while fewer than 9 operators answer. It is off because that record may name a former owner. Give it in an
    # outage, when an old answer is better than none. No gain was measured; see journal/bugs/stale-between-keys.md.
    lookup.add_argument("--stale", action="store_true", help="for an outage: show a certified record that is not proven fresh")
    verify = commands.add_parser("verify")
    verify.add_argument("file", type=Path)
    # --offline needs no network. It is off because a seller's old certificate then passes. Give it to check what a name once was, and never
    # who owns it. See journal/safe-defaults.md.
    verify.add_argument("--offline", action="store_true", help="do not look the names up, so that a former owner's certificate passes too")
    args = parser.parse_args()
    try:
        names = [(claimable if args.command == "available" else canonical)(name) for name in getattr(args, "names", [])]
    except ValueError as error:
        parser.error(str(error))
    try:
        client = Client(args.genesis, memory=args.memory)
        if args.command == "lookup" and args.stale:
            results = [{"not_fresh": describe(name, client.lookup_stale(name))} for name in names]
        elif args.command == "lookup":
            results = [{"fresh": describe(*found)} for found in zip(names, client.lookup_all(names))]
        elif args.command == "available":
            results = [{"name": name, "available": free} for name, free in zip(names, client.available(names))]
        else:
            text = read(args.file).decode("latin-1")
            if not args.offline:
                check_owners(client, client.check_file(text))
            # The lookups may have brought a change of roster that retires the file's signers.
            results = [describe_block(*block) for block in client.check_file(text)]
        require(results, "the file proves nothing")
    except (Rejected, OSError) as error:
        sys.exit(f"arkverify: {error}")
    for result in results:
        print(json.dumps(result))
    if not all(result.get("available", True) for result in results):
        sys.exit(TAKEN)


if __name__ == "__main__":
    main()
