// The mirror that the page asks, and the genesis file against which all that it says is checked.

import { Client } from '../owner/index.js';
import { Verifier } from '../src/index.js';
import { store, stored } from './storage.js';

const PINNED = 'ark/genesis';
const TIMEOUT_MS = 20_000;

/** What `ark page` put into a page that is kept as a file. It is null in a page that a mirror serves. */
export const saved = JSON.parse(document.getElementById('settings')?.textContent ?? 'null');

export const gateway = new URL(saved ? saved.gateway.replace(/\/?$/, '/') : '.', location.href);

export const unbase64 = (text) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));

export const get = async (path) => JSON.parse(await getText(path));

export const post = async (path, body) => JSON.parse(await getText(path, { method: 'POST', body: JSON.stringify(body) }));

async function getText(path, request) {
  const response = await fetch(`${gateway}v1/${path}`, { ...request, cache: 'no-store', signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error(`the mirror replied with status ${response.status}`);
  return response.text();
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

/** Returns a Client, which also tells whether its genesis file is `pinned`, and whether the mirror's `differs` from that. */
export async function openRegistry() {
  const pinned = saved?.genesis ?? stored(PINNED);
  const served = await getText('genesis');
  const verifier = new Verifier(pinned ?? served);

  // Changes to the roster are remembered, so that a mirror cannot take this browser back to keys that have been retired.
  const key = `ark/rosters/${verifier.id}`;
  const remembered = () => JSON.parse(stored(key)) ?? [];
  const onChanges = (changes) => changes.length > remembered().length && store(key, JSON.stringify(changes)); // another tab may know more
  const client = new Client({ verifier, gateway: gateway.href, onChanges });
  client.follow(remembered());
  client.follow(saved?.roster_changes);
  return Object.assign(client, { pinned: pinned !== null, differs: pinned !== null && idOf(served) !== verifier.id });
}
