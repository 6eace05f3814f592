"""Which operators' statements count together: step 7 of the reader's rule, in section 6 of docs/protocol.md."""

from collections.abc import Iterable
from typing import Protocol


class Statement(Protocol):
    seat: int
    asks: int
    exceptions: list[tuple[tuple[int, int], int]]


def clashes_among(statements: Iterable[Statement]) -> set[frozenset[int]]:
    """Returns the pairs of seats of which one's statement shows that the other's author has been replaced."""
    said = [(each.seat, {seat: since for (ask, seat), since in each.exceptions if ask == each.asks}) for each in statements]
    return {frozenset((seat, other)) for seat, own in said for other, known in said if other != seat and known.get(seat, 0) > own.get(seat, 0)}


def most_together(seats: set[int], clashes: set[frozenset[int]]) -> set[int]:
    """Returns as many of some seats as have no clash among them."""
    left = {pair for pair in clashes if pair <= seats}
    if not left:
        return seats
    one = min(seat for pair in left for seat in pair)
    rivals = {seat for pair in left if one in pair for seat in pair} - {one}
    return max(most_together(seats - rivals, left), most_together(seats - {one}, left), key=len)
