"""Waiting for many servers at the same time."""

from collections.abc import Callable
from queue import SimpleQueue
from threading import Thread


class Probes:
    """Finds out, for many servers at once, which are awake."""

    def __init__(self, probe: Callable[[str], bool]) -> None:
        self._probe = probe
        self._ended: SimpleQueue[tuple[str, bool]] = SimpleQueue()
        self._found: dict[str, bool | None] = {}

    def _run(self, address: str) -> None:
        awake = False
        try:
            awake = self._probe(address)
        finally:
            self._ended.put((address, awake))

    def first_awake(self, candidates: list[str]) -> str | None:
        """Waits until one of some servers has replied, or all have failed."""
        for address in candidates:
            if address not in self._found:
                self._found[address] = None
                Thread(target=self._run, args=[address], daemon=True).start()  # A hung server must not keep the program from ending.
        while True:
            states = [self._found[address] for address in candidates]
            if self._ended.empty() and (True in states or None not in states):
                return candidates[states.index(True)] if True in states else None
            address, awake = self._ended.get()
            self._found[address] = awake
