"""A verifier for the .ark registry, written from docs/protocol.md alone. Section numbers refer to that document."""

from .client import Client, Record
from .spelling import canonical
from .verdicts import Rejected

__all__ = ["Client", "Record", "Rejected", "canonical"]
