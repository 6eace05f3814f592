// The names that a mirror's index lists for the open keys. The mirror's word counts for nothing: each name is looked up, and shown only
// if its verified record names one of the keys. Names that a key has signed for come first, so that junk given to it cannot bury them.

import { checksummed } from '../owner/index.js';
import { tagged, verifySignature } from '../src/codec.js';
import { isName } from '../src/record.js';
import { noteVerified, withRole } from './dedicated.js';
import { $, button, h } from './dom.js';
import { keysHeld } from './standing.js';
import { unicode } from './text.js';

/** How many names are proven for each press of the button, and how many of those at once. */
const BATCH = 25;
const AT_ONCE = 5;
/** How many pages one press asks for at most, since a lying mirror could send empty ones for ever. */
const MAX_PAGES = 16;
const TIMEOUT_MS = 10_000;

/** @typedef {{publicKey: string}} Key */
/** @typedef {import('./history.js').Version & {raw: Uint8Array, shares: {signature: Uint8Array}[]}} Verified */
/** @typedef {{key: string, given: boolean, after: string}} Place where the next page of one of a key's two lists begins */
/**
 * @typedef {object} Registry
 * @property {{id: string}} verifier
 * @property {(name: string, options: {reveal: boolean}) => Promise<Verified | null>} lookup
 * @property {(names: string[], options: {reveal: boolean}) => Promise<(Verified | null)[]>} lookupAll
 * @property {<T>(path: string, accept: (reply: any) => T, options: {limitMS: number}) => Promise<T>} read
 */

/** @param {string} id */
const element = (id) => /** @type {HTMLElement} */ ($(id));

export class FoundNames {
  /** @type {Place[]} */
  #places = [];
  /** @type {{name: string, given: boolean}[]} listed by the mirror, and not looked up yet */
  #waiting = [];
  /** @type {Map<string, {row: HTMLElement, given: boolean, state: string}>} */
  #rows = new Map();
  /** @type {Set<string>} the names that have had a row here or in the browser's own list, and get no further one */
  #seen = new Set();
  /** @type {Set<string>} */
  #searched = new Set();
  #busy = false;
  #failed = false;

  /**
   * @param {Registry} client
   * @param {Key[]} keys
   * @param {(name: string) => void} choose
   * @param {() => void} onChange
   */
  constructor(client, keys, choose, onChange) {
    this.client = client;
    this.keys = keys;
    this.choose = choose;
    this.onChange = onChange;
    element('find-more').onclick = () => this.#more();
  }

  /** Looks for the names of the keys that have been opened since the last call. */
  search() {
    for (const { publicKey: key } of this.keys.filter(({ publicKey }) => !this.#searched.has(publicKey))) {
      this.#searched.add(key);
      this.#places = [{ key, given: false, after: '' }, ...this.#places, { key, given: true, after: '' }];
    }
    return this.#more();
  }

  /** Looks for names that the keys have got since the last search, if that has come to its end. */
  searchAgain() {
    if (this.#busy || this.#places.length + this.#waiting.length > 0) return;
    this.#searched.clear();
    this.search();
  }

  /** Looks the names up again, since they come and go by what is done elsewhere. While that fails, their rows say that they are old. */
  async refresh() {
    const shown = [...this.#rows];
    const records = await this.client.lookupAll(shown.map(([name]) => name), { reveal: true }).catch(() => null);
    for (const [i, [name, was]] of shown.entries()) {
      const record = records?.[i];
      if (this.#rows.get(name) !== was) continue;
      if (!records) was.state = 'may have changed since';
      else if (!record || keysHeld(record, this.keys) === 0) this.drop(name);
      else this.#add(record, was.given);
    }
    this.onChange();
  }

  /**
   * Takes off a name that the keys do not hold. It is found again if it comes back.
   * @param {string} name
   */
  drop(name) {
    this.#seen.delete(name);
    this.#rows.get(name)?.row.remove();
    this.#rows.delete(name);
  }

  /**
   * Brings the elements up to date, and returns how many rows there are.
   * @param {string[]} listed the names that the browser's own list has
   */
  show(listed) {
    for (const name of listed) {
      this.drop(name);
      this.#seen.add(name);
    }
    for (const [name, { row, state }] of this.#rows) /** @type {HTMLElement} */ (row.querySelector('small')).textContent = withRole(name, state);
    element('found').hidden = this.#rows.size === 0;
    element('find-more').hidden = this.#busy || this.#places.length + this.#waiting.length === 0;
    element('find-more').textContent = this.#failed ? 'Ask the mirror again' : 'Find more names';
    element('find-failed').hidden = !this.#failed;
    return this.#rows.size;
  }

  async #more() {
    if (this.#busy) return;
    [this.#busy, this.#failed] = [true, false];
    this.onChange();
    try {
      for (let proven = 0, pages = 0; proven < BATCH; ) {
        if (this.#waiting.length > 0) proven += await this.#proveSome();
        else if (this.#places.length > 0 && pages++ < MAX_PAGES) await this.#fetch(this.#places[0]);
        else break;
      }
    } catch (error) {
      const { failures = [] } = /** @type {{failures?: {error: {status?: number}}[]}} */ (error);
      const hasNoIndex = failures.length > 0 && failures.every((failure) => failure.error.status === 501);
      if (hasNoIndex) this.#places = [];
      else this.#failed = true;
    }
    this.#busy = false;
    this.onChange();
  }

  /** @param {Place} place */
  async #fetch(place) {
    /** @param {{names: {name: unknown}[], next?: string}} reply */
    const accept = ({ names, next }) => ({
      names: names.map(({ name }) => String(name)).filter(isName),
      after: next ? new URL(next, 'http://mirror').searchParams.get('after') : null,
    });
    const path = `keys/${checksummed(place.key)}/names?given=${place.given}&after=${encodeURIComponent(place.after)}`;
    const { names, after } = await this.client.read(path, accept, { limitMS: TIMEOUT_MS });
    this.#waiting = names.filter((name) => !this.#seen.has(name)).map((name) => ({ name, given: place.given }));
    if (after) place.after = after;
    else this.#places = this.#places.filter((other) => other !== place);
  }

  /** Returns how many names it has looked up. */
  async #proveSome() {
    const some = this.#waiting.slice(0, AT_ONCE);
    const records = await Promise.all(some.map(({ name }) => this.client.lookup(name, { reveal: true })));
    this.#waiting = this.#waiting.slice(some.length);
    for (const [i, record] of records.entries()) {
      if (record && keysHeld(record, this.keys) > 0 && !this.#seen.has(record.name)) this.#add(record, some[i].given);
    }
    this.onChange();
    return some.length;
  }

  /**
   * The page checks only the newest signature. So where the mirror says that a key has signed an earlier version, it says no more than it knows.
   * @param {Verified} record
   * @param {boolean} given
   */
  #add(record, given) {
    const { name, version, raw, shares } = record;
    const message = tagged('ark/record', this.client.verifier.id, raw);
    const signed = this.keys.some(({ publicKey }) => shares.some(({ signature }) => verifySignature(publicKey, message, signature)));
    const state = signed ? `version ${version}` : given ? 'given to your key' : 'last signed by another key';
    const known = this.#rows.get(name)?.row; // It stays in its place, and keeps the keyboard's focus.
    const row = known ?? Object.assign(h('li', button('button.choose', [h('bdi', unicode(name)), h('small')], () => this.choose(name))), { title: name });
    if (!given) noteVerified(record); // A stranger's gift must not make one of the owner's names its manager.
    this.#seen.add(name);
    this.#rows.set(name, { row, given, state });
    if (!known) element('found-names').append(row);
  }
}
