"""The genesis file (section 3)."""

import base64
import json
import re

from .hashes import hash_for
from .registry import Registry, read_roster
from .verdicts import Rejected, as_invalid, require
from .wire import ROSTER, Reader, decode, put_bytes, put_int, put_list

FORMAT = "ark/genesis/2"
NUMBERS = ("claim_bytes_per_s", "update_bytes_per_s", "rejoin_checkpoints")
OPENING = ("opens_at", "draw_until", "draw_checkpoints", "claims_per_day", "claims_burst")
OPTIONAL = ("relays", "changes", "revision", "extensions", *OPENING)
SHAPE = {"format": str, "id": str, "label": str, "rules": dict.fromkeys(NUMBERS + OPENING, int) | {"unicode": str, "revision": int},
         "operators": [{"name": str, "country": str, "key": str, "sealing_key": str, "offline_key": str, "addrs": [str], "relays": [str]}],
         "extensions": [{"tag": int, "value": str}], "imported": [str], "mirrors": [str], "changes": [str]}


def read_genesis(data):
    """Returns the Registry that these bytes found."""
    try:
        file = json.loads(data.decode(), object_pairs_hook=tuple)
        form = dict(file).get("format") if isinstance(file, tuple) else None
        require(form == FORMAT or not isinstance(form, str), f"the genesis file is of format {form!r}, and this verifier reads only {FORMAT}", "unsupported")
        with as_invalid("malformed"):
            return found(shaped(file, SHAPE))
    except (ValueError, RecursionError) as error:
        raise Rejected("invalid", f"the genesis file is not JSON in valid Unicode: {error}") from error


def shaped(value, shape):
    """Holds a value to its shape. An object comes as a tuple of pairs, so that a repeated member shows."""
    if isinstance(shape, dict):
        if isinstance(value, tuple):  # These members must be left out if they are empty or 0.
            shape = {name: part for name, part in shape.items() if name not in OPTIONAL or dict(value).get(name)}
        require(isinstance(value, tuple) and sorted(name for name, _ in value) == sorted(shape), f"expected the members {list(shape)}")
        return {name: shaped(member, shape[name]) for name, member in value}
    if isinstance(shape, list):
        require(isinstance(value, list), "expected a list")
        return [shaped(element, shape[0]) for element in value]
    require(type(value) is shape, f"expected {shape.__name__}")
    return value


def found(file):
    operators = file["operators"]
    rules = b"".join(put_int(file["rules"][rule]) for rule in NUMBERS) + text(file["rules"]["unicode"])
    data = text(file["label"]) + rules + put_list([
        text(each["name"]) + text(each["country"]) + b"\1" + unhex(each["key"]) + unhex(each["sealing_key"]) + texts(each["addrs"])
        for each in operators])
    opening = [file["rules"].get(rule, 0) for rule in OPENING]
    extensions = [put_int(each["tag"]) + put_bytes(unbase64(each["value"])) for each in file.get("extensions", [])]
    ending = put_int(file["rules"].get("revision", 0)) + put_list(extensions) if extensions or "revision" in file["rules"] else b""
    if ending or any(opening) or any("relays" in each for each in operators):
        data += b"".join(texts(each.get("relays", [])) for each in operators)
    if ending or any(opening):
        data += b"".join(map(put_int, opening)) + ending
    threshold = len(operators) - (len(operators) - 1) // 3
    owner = put_int(threshold) + put_list([b"\1" + unhex(operator["offline_key"]) for operator in operators])
    record = decode(b"\1" + put_bytes(ROSTER) + put_int(1) + owner + put_bytes(data) + put_list([]), Reader.bare_record)
    roster = read_roster(record)
    imported = [unhex(digest) for digest in file["imported"]]
    require(len(imported) in (0, roster.shards), "the genesis file imports only some shards")
    registry_id, enrolment_id = (hash_for(FORMAT, record.digest + put_list(each) + texts(file["mirrors"])) for each in (imported, []))
    require(unhex(file["id"]) == registry_id, "the genesis file has the wrong id")
    registry = Registry(registry_id, enrolment_id, imported, file["mirrors"], [roster])
    with as_invalid("retired", "rescued", "unknown-roster"):
        registry.accept(*(decode(unbase64(change), Reader.certified) for change in file.get("changes", [])))
    registry.handed = len(registry.rosters)
    return registry


def text(string):
    return put_bytes(string.encode())


def texts(strings):
    return put_list([text(string) for string in strings])


def unhex(string):
    require(re.fullmatch("[0-9a-f]{64}", string), "expected 32 bytes in lower-case hexadecimal")
    return bytes.fromhex(string)


def unbase64(string):
    data = base64.b64decode(string)
    require(base64.b64encode(data).decode() == string, "expected base64, with its padding")
    return data
