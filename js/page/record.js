// Showing a verified record, and the versions before it.

import { checksummed } from '../owner/index.js';
import { parseRecord, verifyRecord } from '../src/index.js';
import { h } from './dom.js';
import { get, unbase64 } from './registry.js';
import { count, short, visible } from './text.js';

export function showOwner({ owner: { threshold, keys } }) {
  return h('ul.keys', keys.length > 1 && h('li', `Any ${threshold} of these ${keys.length} keys:`), keys.map((key) => h('li', h('code', checksummed(key)))));
}

export const showData = ({ data }) => h('pre', visible(new TextDecoder().decode(data)).trimEnd() || '(none)');

function change(record, prev) {
  if (record.owner.keys.length === 0) return 'Released';
  if (record.version === 1 || prev?.owner.keys.length === 0) return 'Claimed';
  if (!prev) return 'Changed';
  return JSON.stringify(record.owner) === JSON.stringify(prev.owner) ? 'Updated' : 'Transferred';
}

/** Returns the versions from newest down, as far as the mirror gives them. Each is proven by the hash link in the one after it. */
async function verifiedChain(verifier, newest, listed) {
  const chain = [newest];
  for (const { encoded } of listed) {
    const prev = parseRecord(unbase64(encoded));
    if (prev.version >= newest.version) continue; // the name may have moved on since the lookup
    verifyRecord(verifier.id, chain.at(-1), prev);
    if (chain.push(prev) % 20 === 0) await new Promise((wake) => setTimeout(wake)); // keeps a long history from freezing the page
  }
  if (chain.at(-1).version === 1) verifier.history([chain.at(-1)]); // it may have been imported
  return chain;
}

const MAX_PAGES = 10;

/** Returns the first pages of a name's history, unverified, as far as the mirror gives them. */
async function listVersions(name) {
  const listed = [];
  for (let pages = 0, path = `names/${name}/history`; path && pages < MAX_PAGES; pages++) {
    const page = await get(path).catch(() => null);
    if (!Array.isArray(page?.records)) break;
    listed.push(...page.records);
    path = typeof page.older === 'string' && page.older.replace('/v1/', '');
  }
  return listed;
}

export async function showHistory(into, verifier, newest) {
  const listed = newest.version > 1 ? await listVersions(newest.name) : [];
  try {
    const chain = await verifiedChain(verifier, newest, listed);
    const versions = chain.map((record, i) => {
      const summary = h('summary', h('b', `v${record.version}`), change(record, chain[i + 1]), h('code', short(record.digest)));
      return h('li', h('details', summary, showOwner(record), showData(record)));
    });
    const missing = chain.at(-1).version - 1;
    const note = missing > 0 ? h('p.note.warn', `The mirror did not supply ${count(missing, 'earlier version')}.`) : h('p.note', 'Every hash link and owner’s signature checked.');
    into.replaceChildren(h('ol', versions), note);
  } catch (error) {
    into.replaceChildren(h('p.bad', `The mirror’s history is forged: ${error.message}.`));
  }
}
