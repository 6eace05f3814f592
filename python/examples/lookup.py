"""Reads some names: python3 lookup.py GENESIS NAME..."""

import sys

from arkverify import Client

genesis, *names = sys.argv[1:]
client = Client(genesis)

free = client.available(names)
records = client.lookup_all(names)
for name, is_free, record in zip(names, free, records, strict=True):
    details = [str(record.version), *record.owner, record.data.decode(errors="replace")] if record else []
    print(" ".join([name, "free" if is_free else "taken", *details]).strip())
