// The mirror that served the page, and the genesis file against which all that it says is checked.

import { Verifier } from '../src/index.js';

const PINNED = 'ark/genesis';
const TIMEOUT_MS = 20_000;

export const unbase64 = (text) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));

export const get = async (path) => JSON.parse(await getText(path));

async function getText(path) {
  const response = await fetch(`v1/${path}`, { cache: 'no-store', signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error(`the mirror replied with status ${response.status}`);
  return response.text();
}

// A browser that blocks storage throws at the first touch of localStorage. The page then forgets, and still works.
function stored(key) {
  try {
    return localStorage.getItem(key);
  } catch {
    return null;
  }
}

export function pin(text) {
  new Verifier(text);
  localStorage.setItem(PINNED, text);
}

export const unpin = () => localStorage.removeItem(PINNED);

function idOf(genesisText) {
  try {
    return new Verifier(genesisText).id;
  } catch {
    return null;
  }
}

export async function openRegistry() {
  const pinned = stored(PINNED);
  const served = await getText('genesis');
  const verifier = new Verifier(pinned ?? served);

  // Changes to the roster are remembered, so that a mirror cannot take this browser back to keys that have been retired.
  const key = `ark/rosters/${verifier.id}`;
  const known = [];
  function follow(changes) {
    const before = known.length;
    for (const change of changes ?? []) if (verifier.follow(unbase64(change))) known.push(change);
    try {
      if (known.length > before) localStorage.setItem(key, JSON.stringify(known));
    } catch {
      // See stored.
    }
  }
  follow(JSON.parse(stored(key)));

  return { verifier, follow, changes: known, pinned: pinned !== null, differs: pinned !== null && idOf(served) !== verifier.id };
}
