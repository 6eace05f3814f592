// The names that this browser has seen its owner's keys hold. A mirror's index can leave a name out, so the page keeps its own list,
// as `ark list` does. An entry is only a reminder: the page looks the name up again before it shows or signs anything.

import { base64 } from '@scure/base';

import { parseRecord } from '../src/index.js';
import { keysHeld } from './standing.js';
import { Notes, remove, storedJSON } from './storage.js';

const isSound = (note) => typeof note?.name === 'string' && Array.isArray(note.owner?.keys);

/** Several people and tabs may share the list, so each method touches only the notes of the keys that it is given. */
export class Holdings {
  #notes;

  constructor(registryID) {
    const place = `ark/names/${registryID}`;
    this.#notes = new Notes(place);
    // A browser may have the whole list as one text, from the page of 691265f4.
    const whole = storedJSON(place);
    if (Array.isArray(whole) && whole.filter(isSound).map((note) => this.#notes.add(note)).every(Boolean)) remove(place);
  }

  /**
   * Returns {name, version, owner, claims} for each name in which one of the keys has a share. `claims` has the records, in base64, that
   * were sent for it and have no known outcome. A name that has any has version 0, and their owner. See noteLater for `later`.
   */
  of(keys) {
    const entries = new Map();
    const rank = ({ version }) => version || Number.MAX_SAFE_INTEGER;
    for (const note of this.#notesOf(keys).sort((a, b) => rank(a) - rank(b))) {
      entries.set(note.name, { ...note, claims: [...(entries.get(note.name)?.claims ?? []), ...(note.claims ?? [])] });
    }
    return [...entries.values()];
  }

  /** Adds a note, and returns a function that takes it back. */
  remember({ name, version, owner, claims, later }) {
    const note = { name, version, owner, claims, later };
    this.#notes.add(note);
    return () => this.#notes.delete(note);
  }

  /** Puts a verified record in the place of the keys' notes of its name. A claim of a later version may still be on its way, and stays. */
  follow({ name, version, owner }, keys) {
    const outdated = this.#notesOf(keys).filter((note) => note.name === name && !note.claims?.some((claim) => parseRecord(base64.decode(claim)).version > version));
    const known = [...keys.map(({ publicKey }) => publicKey), ...outdated.flatMap((note) => note.owner.keys)];
    for (const note of outdated) this.#notes.delete(note);
    if (owner.keys.some((key) => known.includes(key))) this.#notes.add({ name, version, owner });
  }

  /** Adds to the notes of a version the {version, owner} that a lookup has found since, or takes that out if the owner is the same. */
  noteLater(name, noted, later, keys) {
    for (const note of this.#notesOf(keys).filter((each) => each.name === name && each.version === noted)) {
      const next = { ...note, later: JSON.stringify(later.owner) === JSON.stringify(note.owner) ? undefined : later };
      if (JSON.stringify(next) !== JSON.stringify(note) && this.#notes.add(next)) this.#notes.delete(note);
    }
  }

  forget(name, keys) {
    for (const note of this.#notesOf(keys)) if (note.name === name) this.#notes.delete(note);
  }

  #notesOf(keys) {
    return this.#notes.all().filter((note) => isSound(note) && keysHeld(note, keys) > 0);
  }
}
