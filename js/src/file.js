// Section 5 of docs/protocol.md: files of certificates, lookups or evidence.

import { decode, need, ProofError, wellFormed } from './codec.js';
import * as layout from './layout.js';

const BLOCKS = [
  { type: 'ARK ROSTER V2', field: 'changes', layout: layout.certified },
  { type: 'ARK CERTIFICATE V2', field: 'certificates', layout: layout.certified },
  { type: 'ARK LOOKUP V2', field: 'lookups', layout: layout.lookup },
  { type: 'ARK EVIDENCE V2', field: 'evidence', layout: layout.evidence },
];

const toBase64 = (bytes) => btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(''));

function fromBase64(text) {
  try {
    return Uint8Array.from(atob(text), (c) => c.charCodeAt(0));
  } catch {
    throw new ProofError('malformed', 'the file is damaged');
  }
}

const pem = (type, bytes) => `-----BEGIN ${type}-----\n${toBase64(bytes).replace(/.{1,64}/g, '$&\n')}-----END ${type}-----\n`;

/** Returns the text of a file. Each of changes, certificates, lookups and evidence is an optional list of encoded values. */
export const encodeFile = (file) => BLOCKS.flatMap(({ type, field }) => (file[field] ?? []).map((bytes) => pem(type, bytes))).join('');

/** Returns what encodeFile was given. It checks form, and verifies nothing. */
export function parseFile(text) {
  const plain = text.replaceAll('\r\n', '\n').trim();
  const file = { changes: [], certificates: [], lookups: [], evidence: [] };
  for (const [, type, base64] of plain.matchAll(/^-----BEGIN (ARK [A-Z]+ V[0-9]+)-----$([^-]*)/gm)) {
    const block = BLOCKS.find((known) => known.type === type);
    need(block, `a block of type ${type} is not known to this version of the software`, 'unsupported');
    const bytes = fromBase64(base64);
    decode(bytes, block.layout);
    file[block.field].push(bytes);
  }
  wellFormed(encodeFile(file).trim() === plain, 'the file is damaged, or holds something besides certificates and evidence');
  return file;
}
