// Keeps the changes of roster between the runs of a program under Node, so that a restart does not trust retired keys again.
//
// All that a verifier has heard is one file, named by its hash. A program removes only files that it has read, and only once it has stored
// what they taught it. So programs can share the directory with no lock, and none undoes another.

import { hash } from '../src/codec.js';
import { encodeFile, parseFile } from '../src/file.js';

// An import of these would keep the module from loading in a browser.
const node = globalThis.process;
const [fs, os, path] = [node?.getBuiltinModule?.('node:fs'), node?.getBuiltinModule?.('node:os'), node?.getBuiltinModule?.('node:path')];

const RETRY_MS = 1000;

/** @type {(text: string) => string} */
const fileOf = (text) => `${hash(new TextEncoder().encode(text))}.rosters`;

/** @type {(error: unknown) => void} */
const warn = (error) => node.emitWarning(`the changes of roster cannot be remembered, so give the Client another directory as its memory: ${error}`);

/** @type {<T>(read: () => T) => T | null} */
function unlessMissing(read) {
  try {
    return read();
  } catch (error) {
    if (/** @type {NodeJS.ErrnoException} */ (error).code === 'ENOENT') return null;
    throw error;
  }
}

/**
 * Teaches the verifier all that a directory holds, and returns the names of the files.
 * @type {(verifier: import('../types/index.js').Verifier, directory: string) => Set<string>}
 */
function recall(verifier, directory) {
  const read = new Set();
  const list = () => (unlessMissing(() => fs.readdirSync(directory)) ?? []).filter((file) => file.endsWith('.rosters') && !read.has(file));
  // Another program may put a new file in the place of one that is listed, so the list is taken until it has nothing new.
  for (let unread = list(); unread.length > 0; unread = list()) {
    for (const file of unread) {
      const text = unlessMissing(() => fs.readFileSync(path.join(directory, file), 'utf8'));
      read.add(file);
      if (text === null) continue;
      if (file !== fileOf(text)) throw new Error(`${path.join(directory, file)} is damaged; restore it, or remove it to forget those changes of roster`);
      try {
        verifier.recall(...parseFile(text).changes);
      } catch (error) {
        if (!verifier.forked) throw error; // A verifier that has stopped at a fork says so whenever it is asked.
      }
    }
  }
  return read;
}

/** @type {(directory: string, text: string) => void} */
function store(directory, text) {
  const temporary = path.join(directory, crypto.randomUUID());
  fs.mkdirSync(directory, { recursive: true, mode: 0o700 });
  try {
    fs.writeFileSync(temporary, text, { flush: true });
    fs.renameSync(temporary, path.join(directory, fileOf(text)));
  } finally {
    fs.rmSync(temporary, { force: true });
  }
  if (node.platform === 'win32') return; // It cannot open a directory.
  const descriptor = fs.openSync(directory, 'r');
  try {
    fs.fsyncSync(descriptor);
  } finally {
    fs.closeSync(descriptor);
  }
}

/**
 * Returns a directory in the ark command's home, or null if this process has none that it may read.
 * @type {(name: string) => string | null}
 */
function inHome(name) {
  try {
    const directory = path.resolve(node.env.ARK_HOME || path.join(os.homedir(), '.ark'), name);
    unlessMissing(() => fs.readdirSync(directory));
    return directory;
  } catch (error) {
    warn(error);
    return null;
  }
}

/**
 * Teaches a verifier what earlier runs have heard, and returns a function that stores what it has heard by then.
 * @param {import('../types/index.js').Verifier} verifier
 * @param {string | false} [memory] the directory, or false for none
 * @returns {(options?: {isRetry?: boolean}) => void} a retry does nothing unless the last try has failed
 */
export function openMemory(verifier, memory) {
  if (memory && !fs) throw new TypeError('there are no files here for the option memory, so give onChanges instead');
  if (memory === false || !fs) return () => {};
  const name = `javascript-${verifier.id}`;
  const directory = memory ? path.resolve(memory, name) : inHome(name);
  if (!directory) return () => {};
  if (memory) fs.mkdirSync(directory, { recursive: true, mode: 0o700 });
  let kept = recall(verifier, directory);
  /** @type {number | null} */
  let failedAt = null;
  const remember = ({ isRetry = false } = {}) => {
    if (isRetry && (failedAt === null || Math.abs(Date.now() - failedAt) < RETRY_MS)) return;
    const text = encodeFile({ changes: verifier.heard });
    if (!text || kept.has(fileOf(text))) return;
    try {
      store(directory, text);
      // After a fork the verifier has taken in no more, so the other files may hold the true chain.
      if (!verifier.forked) for (const file of kept) fs.rmSync(path.join(directory, file), { force: true });
      [kept, failedAt] = [new Set([fileOf(text)]), null];
    } catch (error) {
      if (!isRetry) warn(error); // To fail the request would have the Client turn to a server that hides the change.
      failedAt = Date.now();
    }
  };
  remember();
  return remember;
}
