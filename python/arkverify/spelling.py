"""Names and keys as people write them (section 2)."""

import base64
import re

from .hashes import hash_for
from .wire import NAME, ROSTER


def canonical(typed: str) -> str:
    """Returns the form of a name that records carry, such as example.ark for Example. Raises ValueError if there is none."""
    if typed == ROSTER.decode():
        return typed
    label = (typed.lower() if typed.isascii() else to_ascii(typed)).removesuffix(".").removesuffix(".ark")
    if not NAME.fullmatch(f"{label}.ark".encode()):
        raise ValueError(f"{typed!r} is not a name: use up to 63 letters, digits and inner hyphens, as in example.ark")
    return f"{label}.ark"


def to_ascii(typed: str) -> str:
    import idna  # Only international names need it, so a copy of this directory runs with cryptography alone.

    if "\u1e9e" in typed:
        raise ValueError(f"{typed!r} is not a name: write ß or ss in place of ẞ, which may mean either")
    try:
        return ".".join(map(encode_label, idna.uts46_remap(typed, std3_rules=False).split(".")))
    except UnicodeError as error:
        raise ValueError(f"{typed!r} is not a name: {error}") from error


def encode_label(label: str) -> str:
    """Applies IDNA2008 as the operators do. They find the third and fourth places by bytes of UTF-8, where package idna counts characters."""
    import idna

    text = label[4:].encode("ascii").decode("punycode") if label.startswith("xn--") else label
    if text == label and label.isascii():
        return label
    if text.encode()[2:4] == b"--":
        raise UnicodeError("it has hyphens in both its third and fourth places")
    idna.check_label(re.sub("-+", "-", text))
    encoded = "xn--" + text.encode("punycode").decode()
    if label not in (text, encoded):
        raise UnicodeError("what follows xn-- is not the code of an international name")
    return encoded


def claimable(typed: str) -> str:
    """Is canonical, but also refuses what can be looked up and never claimed."""
    name = canonical(typed)
    if name == ROSTER.decode():
        raise ValueError(f"{name} cannot be claimed")
    return to_ascii(name) if name.startswith("xn--") else name


def checksummed(key: bytes) -> str:
    """Returns a public key in the form ark1..., which the ark command prints."""
    return "ark1" + base64.b32encode(key + hash_for("ark/key", key)[:8]).decode().lower()
