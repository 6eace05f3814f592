"""A name's data as zone-file text. Only hosts and types are read, so of the values only addresses are checked."""

import ipaddress
import re
from dataclasses import dataclass, field
from typing import NamedTuple

from .wire import NAME

MAX_ENTRIES = 100
NUMBERED = {1: "A", 2: "NS", 5: "CNAME", 15: "MX", 16: "TXT", 28: "AAAA", 39: "DNAME", 43: "DS", 44: "SSHFP", 52: "TLSA",
            64: "SVCB", 65: "HTTPS", 257: "CAA"}
QUOTED = r'"(?:[^"\\]|\\.?)*"?'


@dataclass(frozen=True, slots=True)
class DNSRecord:
    """The host is absolute, and the value is as it was written."""

    host: str
    type: str
    value: str
    server: str = field(default="", repr=False)  # The absolute value of an NS record.


class Entry(NamedTuple):
    """A record or a directive."""

    host: str  # Absolute.
    type: str  # Or the directive, in upper case. It is empty if the entry has neither.
    values: list[str]
    origin: str


def split(text: str) -> list[list[str]]:
    """Returns the words of each entry, without comments and parentheses. The first is empty if the entry begins with a space."""
    found, entry, depth = [], "", 0

    def blank(match: re.Match[str]) -> str:
        nonlocal depth
        part = match[0]
        if part[0] in '"\\' or (part == ")" and depth == 0):
            return part
        depth += (part == "(") - (part == ")")
        return "" if part[0] == ";" else " "

    lines = text.removesuffix("\n").split("\n")
    for number, line in enumerate(lines, 1):
        entry += re.sub(QUOTED + r"|\\.|;.*|[()\t\r]", blank, line, flags=re.S)
        if depth > 0 and number < len(lines):
            entry += " "
            continue
        if words := re.findall(rf'(?:{QUOTED}|\\.?|[^ "\\])+', entry + "(" * min(depth, 1), flags=re.S):
            found.append([""] * entry.startswith(" ") + words)
        entry = ""
    return found


def absolute(word: str, origin: str) -> str:
    """Returns a host whole and in lower case, with one spelling for each escape."""
    def respelt(match: re.Match[str]) -> str:
        character = chr(int(match[1])) if len(match[1]) == 3 else match[1]
        return character if re.fullmatch(r"[\w*-]", character, re.A) else f"\\{ord(character):03}"

    name = re.sub(r"\\([0-9]{3}|.)", respelt, word).lower()
    return origin if name == "@" else name if name.endswith(".") else f"{name}.{origin}"


def server_of(values: list[str], origin: str) -> str:
    """Returns the absolute host of an NS record, whose values may be in the generic form of RFC 3597."""
    digits = "".join(values[2:])
    if values[:1] != ["\\#"] or not re.fullmatch("([0-9a-fA-F]{2})+", digits):
        return absolute(" ".join(values), origin)
    wire, host = bytes.fromhex(digits), ""
    while wire and wire[0]:
        host, wire = host + "".join(f"\\{byte:03}" for byte in wire[1:1 + wire[0]]) + ".", wire[1 + wire[0]:]
    return absolute(host, origin)


def entries(domain: str, data: bytes) -> list[Entry]:
    found, origin, host = [], f"{domain}.", f"{domain}."
    for first, *rest in split(data.decode(errors="replace"))[:MAX_ENTRIES]:
        if first.startswith("$"):
            found.append(Entry(host, first.upper(), rest, origin))
            origin = absolute(" ".join(rest), origin) if first.upper() == "$ORIGIN" else origin
            continue
        host = absolute(first, origin) if first else host
        while rest and re.match("[0-9]|IN$|CLASS", rest[0], re.I):
            rest.pop(0)
        kind = re.sub(r"^TYPE0*([0-9]+)$", lambda m: NUMBERED.get(int(m[1]), f"TYPE{m[1]}"), rest[0].upper()) if rest else ""
        found.append(Entry(host, "" if kind.startswith("$") else kind, rest[1:], origin))
    return found


def is_other_name(name: str, domain: str) -> bool:
    return name != domain and name.endswith(".ark") and bool(NAME.fullmatch(name.encode()))


def include_of(domain: str, data: bytes) -> tuple[str, int] | None:
    """Returns the name and the version in the $INCLUDE line that counts, if there is one."""
    for entry in entries(domain, data):
        if entry.type == "$INCLUDE" and len(entry.values) == 2:
            name, since = entry.values
            if is_other_name(name, domain) and re.fullmatch("[1-9][0-9]*", since) and int(since) < 2**53:
                return name, int(since)
    return None


def within(host: str, ancestor: str) -> bool:
    return f".{host}".endswith(f".{ancestor}")


def is_readable(entry: Entry) -> bool:
    if not entry.type or entry.type.startswith("$") or re.search(r"(?<!\\)\($", " ".join([entry.type, *entry.values])):
        return False
    if entry.type in ("A", "AAAA") and len(entry.values) == 1:
        try:
            return ipaddress.ip_address(entry.values[0]).version == (4 if entry.type == "A" else 6)
        except ValueError:
            return False
    return True


def records_in(domain: str, data: bytes) -> list[DNSRecord]:
    """Returns the records of one text, less those that clash with an earlier line."""
    records: list[DNSRecord] = []
    for entry in entries(domain, data):
        kind, value = entry.type, " ".join(entry.values)
        beside = [other for other in records if other.host == entry.host]
        clashes = any("CNAME" in (other.type, kind) or (other.type == kind and (kind == "DNAME" or other.value == value)) for other in beside)
        if is_readable(entry) and within(entry.host, f"{domain}.") and not clashes:
            records.append(DNSRecord(entry.host, kind, value, server_of(entry.values, entry.origin) if kind == "NS" else ""))
    return records
