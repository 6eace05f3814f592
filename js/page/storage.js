// What the page remembers between visits. A browser that blocks storage throws at the first touch of localStorage. The page
// then remembers only until it is closed, and still works.

import { hash, utf8 } from '../src/codec.js';
import { dropCopy, keepCopy } from './durable.js';

const unsaved = new Map();

export function stored(key) {
  try {
    return unsaved.get(key) ?? localStorage.getItem(key);
  } catch {
    return null;
  }
}

/** Returns whether the text will outlast the page. */
export function store(key, text) {
  try {
    localStorage.setItem(key, text);
    keepCopy(key, text);
    unsaved.delete(key);
    return true;
  } catch {
    unsaved.set(key, text);
    return false;
  }
}

/**
 * Gives `weigh` each text that is stored under a prefix, and then stores summary(), which includes them all, in their place.
 *
 * Tabs may run in separate processes, and a browser does not lock its storage. A tab that replaced a text could erase what another had
 * stored since it last looked. So each text has a new key, and a tab removes only those that it has read.
 */
export function merge(prefix, weigh, summary) {
  const read = new Set();
  // Another tab may store a new text and remove these before they are read, so the list is taken until it has nothing new.
  for (let unread; (unread = keysUnder(prefix).filter((key) => !read.has(key))).length > 0; ) {
    for (const key of unread) {
      weigh(stored(key));
      read.add(key);
    }
  }
  const outlastsPage = store(`${prefix}/${crypto.getRandomValues(new Uint32Array(4)).join('-')}`, summary());
  for (const key of read) if (!unsaved.delete(key) && outlastsPage) remove(key);
}

export function remove(key) {
  unsaved.delete(key);
  try {
    localStorage.removeItem(key);
    dropCopy(key);
  } catch {
    // Storage is blocked.
  }
}

/** A set of objects that tabs share. Each has a key of its own and is never rewritten, so no tab can erase one that it has not seen. */
export class Notes {
  #prefix;

  constructor(place) {
    this.#prefix = `${place}/`;
  }

  all() {
    return keysUnder(this.#prefix).map(storedJSON).filter(Boolean);
  }

  /** Returns whether the note will outlast the page. */
  add(note) {
    return store(this.#keyOf(note), JSON.stringify(note));
  }

  delete(note) {
    remove(this.#keyOf(note));
  }

  #keyOf(note) {
    return this.#prefix + hash(utf8(JSON.stringify(note))).slice(0, 32);
  }
}

/** Returns null if nothing is stored, or what is stored is damaged. */
export function storedJSON(key) {
  try {
    return JSON.parse(stored(key));
  } catch {
    return null;
  }
}

function keysUnder(prefix) {
  const keys = [...unsaved.keys()];
  try {
    keys.push(...Object.keys(localStorage));
  } catch {
    // Storage is blocked.
  }
  return keys.filter((key) => key.startsWith(prefix));
}
