// The names that this browser has seen its owner's keys hold. A mirror's index can leave a name out, so the page keeps its own list,
// as `ark list` does. An entry is only a reminder: the page looks the name up again before it shows or signs anything.

import { store, stored } from './storage.js';

export class Holdings {
  #place;

  constructor(registryID) {
    this.#place = `ark/names/${registryID}`;
  }

  /**
   * Returns {name, version, owner, claims} for each name in which one of the keys has a share. `claims` has the records, in base64, that
   * were sent for it and have no known outcome. A name that has any has version 0, and their owner.
   */
  of(keys) {
    return this.#all().filter(({ owner }) => keys.some((key) => owner.keys.includes(key.publicKey)));
  }

  remember({ name, version, owner, claims }) {
    this.#keep([...this.#without(name), { name, version, owner, claims }].sort((a, b) => a.name.localeCompare(b.name)));
  }

  forget(name) {
    this.#keep(this.#without(name));
  }

  // The list is read anew each time, or two tabs would each drop the names that the other has added.
  #all() {
    try {
      return JSON.parse(stored(this.#place)).filter(({ name, owner }) => typeof name === 'string' && Array.isArray(owner.keys));
    } catch {
      return [];
    }
  }

  #without(name) {
    return this.#all().filter((held) => held.name !== name);
  }

  #keep(list) {
    store(this.#place, JSON.stringify(list));
  }
}
