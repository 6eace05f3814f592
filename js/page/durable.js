// A second copy of what the page stores. A browser may keep localStorage in memory for a minute, so a crash would forget a write that has
// left, or a change of roster. IndexedDB says when a text is on the disk, but cannot be read without waiting, so it is only read at the start.

const [DATABASE, TEXTS] = ['ark', 'texts'];

/** How long the page waits for a database that neither works nor fails. */
const PATIENCE_MS = 5000;

/** @type {Promise<IDBDatabase> | undefined} */
let database;

/** @type {Promise<unknown>} */
let last = Promise.resolve();

/** @type {() => Promise<IDBDatabase>} */
const open = () => new Promise((resolve, reject) => {
  const request = indexedDB.open(DATABASE);
  request.onupgradeneeded = () => request.result.createObjectStore(TEXTS, { keyPath: 'key' });
  request.onsuccess = () => resolve(request.result);
  request.onerror = reject;
});

/**
 * Transactions end in the order in which they begin. If the browser blocks them, the page works without the copy.
 * @type {(work: (texts: IDBObjectStore) => void) => void}
 */
function transact(work) {
  last = (database ??= open()).then((opened) => new Promise((end) => {
    const transaction = opened.transaction(TEXTS, 'readwrite', { durability: 'strict' });
    transaction.oncomplete = transaction.onabort = end;
    work(transaction.objectStore(TEXTS));
  })).catch(() => {});
}

/** @type {(key: string, text: string) => void} */
export const keepCopy = (key, text) => transact((texts) => texts.put({ key, text }));

/** @type {(key: string) => void} */
export const dropCopy = (key) => transact((texts) => texts.delete(key));

/** Waits until all that has been stored would outlast a crash. */
export const flushed = () => new Promise((resolve) => {
  const timer = setTimeout(resolve, PATIENCE_MS);
  last.then(() => resolve(clearTimeout(timer)));
});

/** Puts back into localStorage what a crash has taken from it. */
export function restore() {
  transact((texts) => {
    const all = texts.getAll();
    all.onsuccess = () => {
      for (const { key, text } of all.result) if (localStorage.getItem(key) === null) localStorage.setItem(key, text);
    };
  });
  return flushed();
}
