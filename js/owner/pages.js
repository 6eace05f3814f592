// A gateway that sent a history one version at a time, each just soon enough, would never be left for another.

// An honest gateway's page ends at so many versions, or with the record that takes it past so many bytes.
const [PAGE_VERSIONS, PAGE_BYTES] = [100, 128 << 10];
// It passes on a shorter page if the rest could not be read in time, so short ones are taken for a while.
const SHORT_MS = 5000;

export class PageCheck {
  /** @type {Map<string, number>} by URL, when a run of short pages began */
  #shortSince = new Map();

  /**
   * Throws if a server's page of history is short, and so have all been for too long.
   * @param {string} url
   * @param {{encoded: string}[]} records
   * @param {number} wanted how many versions would end the walk
   */
  check(url, records, wanted) {
    const bytes = records.reduce((sum, { encoded }) => sum + (encoded.length * 3) / 4, 0);
    const isWhole = records.length >= Math.min(wanted, PAGE_VERSIONS) || bytes >= PAGE_BYTES;
    const since = this.#shortSince.get(url) ?? Date.now();
    if (isWhole) this.#shortSince.delete(url);
    else if (Date.now() - since > SHORT_MS) throw new Error('the pages of the history are cut short');
    else this.#shortSince.set(url, since);
  }
}
