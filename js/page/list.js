// The list of an owner's names.

import { noteVerified, withRole } from './dedicated.js';
import { button, h, update } from './dom.js';
import { canChange, keysHeld } from './standing.js';
import { unicode } from './text.js';

/** @typedef {{version: number, owner: {threshold: number, keys: string[]}}} State */
/** @typedef {State & {name: string, claims?: string[], later?: State}} Held */

export class NameList {
  /**
   * The browser's list may be the only one that an owner has. So a name that is forgotten keeps its row, with a way back, while the page is open.
   * @type {Map<string, Held>}
   */
  #forgotten = new Map();

  /**
   * The records that refresh has found. A name that has gone keeps its row until it is opened, so that its owner hears of that.
   * @type {Map<string, {record: Held | null, noted: number}>} with the version that the browser had noted by then
   */
  #newest = new Map();

  /**
   * @param {HTMLElement} element
   * @param {import('./holdings.js').Holdings} holdings
   * @param {import('./sent.js').SentChanges} sent
   * @param {{publicKey: string}[]} keys
   * @param {(name: string) => void} choose
   */
  constructor(element, holdings, sent, keys, choose) {
    this.element = element;
    this.holdings = holdings;
    this.sent = sent;
    this.keys = keys;
    this.choose = choose;
    /** @type {string | undefined} the name that is being worked on */
    this.current = undefined;
  }

  /**
   * Looks the listed names up, but for those whose claims a lookup could give away.
   * @param {import('../owner/index.js').Client} client
   */
  async refresh(client) {
    const listed = this.holdings.of(this.keys).filter(({ version }) => version > 0);
    const records = await client.lookupAll(listed.map(({ name }) => name), { reveal: true });
    this.#newest = new Map(listed.map(({ name, version }, i) => [name, { record: records[i], noted: version }]));
    for (const [i, { name, version }] of listed.entries()) {
      const record = records[i];
      const now = record ?? { version: 0, owner: { threshold: 0, keys: [] } };
      if (record && record.version >= version) noteVerified(record);
      // After a reload in an outage, a name that has gone would otherwise look owned again.
      if (listed[i].later || JSON.stringify(now.owner) !== JSON.stringify(listed[i].owner)) this.holdings.noteLater(name, version, { version: now.version, owner: now.owner }, this.keys);
    }
  }

  /**
   * Takes a record that has just been verified.
   * @param {import('./history.js').Version} record
   */
  follow(record) {
    if (keysHeld(record, this.keys) > 0 || this.holdings.of(this.keys).some(({ name }) => name === record.name)) noteVerified(record);
    this.holdings.follow(record, this.keys);
    this.#newest.delete(record.name);
  }

  /** Brings the element up to date, and returns how many rows it has. */
  show() {
    /** @type {Held[]} */
    const listed = this.holdings.of(this.keys);
    for (const { name } of listed) this.#forgotten.delete(name);
    const all = [...listed, ...this.#forgotten.values()].sort((a, b) => a.name.localeCompare(b.name));
    update(this.element, all.map((held) => (this.#forgotten.has(held.name) ? this.#forgottenRow(held) : this.#row(held))));
    return all.length;
  }

  /** @param {Held} held */
  stateOf(held) {
    if (held.version === 0) return 'claim not confirmed';
    const found = this.#newest.get(held.name);
    // After a rescue, the newer of two records need not have the higher version.
    const now = found && Math.max(found.noted, found.record?.version ?? 0) >= held.version ? found.record : (held.later ?? held);
    if (!now || keysHeld(now, this.keys) === 0) return 'no longer yours';
    if (this.sent.of(held.name, this.keys).some(({ version }) => version > now.version)) return 'change not confirmed';
    return canChange(now, this.keys) ? `version ${now.version}` : `needs ${now.owner.threshold} keys`;
  }

  /** @param {Held} held */
  #row(held) {
    const { name } = held;
    const choose = button('button.choose', [h('bdi', unicode(name)), h('small', withRole(name, this.stateOf(held)))], () => this.choose(name));
    choose.ariaCurrent = String(name === this.current);
    const forget = button('button.forget', 'Forget', () => {
      // The row may be older than the entry, whose claims must come back whole.
      this.#forgotten.set(name, this.holdings.of(this.keys).find((/** @type {Held} */ entry) => entry.name === name) ?? held);
      this.holdings.forget(name, this.keys);
      this.#showAndFocus(name);
    });
    forget.title = 'Take it off this list. The name itself is not affected.';
    return Object.assign(h('li', choose, forget), { title: name });
  }

  /**
   * Where Forget was there is no button, so that a second tap does nothing.
   * @param {Held} held
   */
  #forgottenRow(held) {
    const undo = button('button.choose.undo', [h('s', h('bdi', unicode(held.name))), h('small', 'Put it back')], () => {
      this.holdings.remember({ claims: undefined, later: undefined, ...held });
      this.#showAndFocus(held.name);
    });
    return Object.assign(h('li', undo, h('small.forget', 'Forgotten')), { title: held.name });
  }

  /** @param {string} name */
  #showAndFocus(name) {
    this.show();
    /** @type {HTMLElement | null} */ (this.element.querySelector(`[title="${CSS.escape(name)}"] .choose`))?.focus();
  }
}
