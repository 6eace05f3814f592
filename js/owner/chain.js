// Asking a server for no more of the chain of rosters than it takes to follow it, and to find a forged branch out.

import { base64 } from '@scure/base';

import { decode } from '../src/codec.js';
import * as layout from '../src/layout.js';

const after = (path, version) => (version > 1 ? `${path}${path.includes('?') ? '&' : '?'}roster=${version}` : path);

function digestOf(change) {
  try {
    return decode(base64.decode(change), layout.certified).record.digest;
  } catch {
    return null;
  }
}

/**
 * Returns the reply that get(path) gives, whose `roster_changes` the caller must follow. It may make the request twice.
 *
 * A verifier may have heard a forged branch of the same length as the true one, so it is not enough to ask for what is newer. The whole
 * chain with every reply would fill a slow link. So this asks for the last two changes that the verifier has, and the hash links of the
 * first cover the rest. If that one differs or is missing, it asks for all that were not handed out with the genesis file. So it does
 * if a rescue is among those, since no hash link covers its restarts.
 */
export async function getWithChanges(verifier, path, get) {
  const { roster, handed, rescues } = verifier;
  if (roster.version - 1 > handed && rescues.every(({ version }) => version <= handed)) {
    const reply = await get(after(path, roster.version - 1));
    if (!Array.isArray(reply?.roster_changes) || digestOf(reply.roster_changes[0]) === roster.record.prev) return reply;
  }
  return get(after(path, handed));
}
