// Which operators' statements count together: step 7 of the reader's rule, in section 6 of docs/protocol.md.

/** @typedef {{seat: number, asks: number, exceptions: {ask: number, position: number, version: number}[]}} Statement */

/**
 * Returns the pairs of seats of which one's statement shows that the other's author has been replaced.
 * @param {Statement[]} statements
 * @returns {[number, number][]}
 */
export function clashesAmong(statements) {
  const said = statements.map(({ seat, asks, exceptions }) => ({
    seat, holders: new Map(exceptions.filter((e) => e.ask === asks).map((e) => [e.position, e.version])),
  }));
  /** @type {[number, number][]} */
  const clashes = [];
  for (const { seat, holders } of said) {
    for (const other of said) {
      if (other.seat !== seat && (other.holders.get(seat) ?? 0) > (holders.get(seat) ?? 0)) clashes.push([seat, other.seat]);
    }
  }
  return clashes;
}

/**
 * Returns as many of some seats as have no clash among them.
 * @param {number[]} seats
 * @param {[number, number][]} clashes
 * @returns {number[]}
 */
export function mostTogether(seats, clashes) {
  const open = clashes.filter((pair) => pair.every((seat) => seats.includes(seat)));
  if (open.length === 0) return seats;
  const [[one]] = open;
  const rivals = open.filter((pair) => pair.includes(one)).flat();
  const withIt = mostTogether(seats.filter((seat) => seat === one || !rivals.includes(seat)), open);
  const without = mostTogether(seats.filter((seat) => seat !== one), open);
  return withIt.length >= without.length ? withIt : without;
}
