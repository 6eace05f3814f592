"""A verifier for the .ark registry, written from docs/protocol.md alone. Section numbers refer to that document."""

from .client import Client, Record, Served
from .spelling import canonical
from .verdicts import Rejected
from .zonetext import DNSRecord

__all__ = ["Client", "DNSRecord", "Record", "Rejected", "Served", "canonical"]
