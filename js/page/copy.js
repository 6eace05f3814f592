// Copying records between a name and its manager, so that visitors are served the same afterwards. Lines are copied as they are written.

import { entries } from '../owner/include.js';
import { exactText } from '../owner/references.js';
import { mergeTexts, writtenIn } from './lines.js';
import { unicode } from './text.js';
import { DEFAULT_TTL } from './zone.js';

export const MAX_DATA = 4096;

/** @typedef {import('./history.js').Version} Version */
/** @typedef {import('../owner/include.js').DNSRecord} DNSRecord */
/** @typedef {import('../owner/include.js').Merged} Merged */

/**
 * Returns the comment by which a text says that it has a name's records.
 * @type {(name: string) => string}
 */
export const dedication = (name) => `; records of ${name}\n`;

/** @type {(text: string) => boolean} */
const fits = (text) => new TextEncoder().encode(text).length <= MAX_DATA;

/**
 * Decoding drops a byte order mark, and replaces what is not UTF-8.
 * @type {(record: {data: Uint8Array}) => boolean}
 */
export const isText = ({ data }) => new TextEncoder().encode(new TextDecoder().decode(data)).join() === data.join();

/** @type {(text: string) => string} */
const ended = (text) => text.replace(/[^\n]$/, '$&\n');

/** @type {(host: string, origin: string) => string} */
const relative = (host, origin) => (host === origin ? '@' : host.endsWith(`.${origin}`) ? host.slice(0, -origin.length - 1) : host);

/**
 * Returns a text with only the records that `keeps` accepts, and with no $INCLUDE line.
 * @type {(domain: string, text: string, keeps: (record: DNSRecord) => boolean) => string}
 */
function only(domain, text, keeps) {
  const lines = ended(text).replaceAll('\r\n', '\n').split(/(?<=\n)/);
  let lastKept = '';
  for (const record of writtenIn(domain, text)) {
    const { host, type, origin, inherits, first, end } = record;
    if (type === '$INCLUDE' || !keeps(record)) {
      lines.fill('', first, end);
      continue;
    }
    if (inherits && host !== lastKept) lines[first] = relative(host, origin) + lines[first]; // It took its host from a line that is not there.
    lastKept = host;
  }
  return lines.join('').replace(dedication(domain), '');
}

/** @type {(record: DNSRecord) => string} */
const spelt = ({ host, type, value }) => `${host} ${type} ${value}`;

/**
 * Returns the ways to copy a text, the fuller first. Each leaves out the records that could come into force in their new place: a manager's
 * that the owner's had kept out, and name servers that have lapsed. The first keeps the lines that the text itself seems to hide, since the
 * page cannot tell of every line whether gateways read it.
 * @type {(domain: string, text: string, offered: DNSRecord[], served: DNSRecord[]) => string[]}
 */
function copiesOf(domain, text, offered, served) {
  const [isOffered, isServed] = [offered, served].map((records) => (/** @type {DNSRecord} */ record) => records.map(spelt).includes(spelt(record)));
  return [only(domain, text, (record) => isServed(record) || !isOffered(record)), only(domain, text, isServed)];
}

/**
 * A record that is written anew is tied to its server's present holder, so only those that stay in the name stay lapsed.
 * @type {(before: Merged, own: string, included: string, lapsed: string[]) => boolean}
 */
function servesTheSame(before, own, included, lapsed) {
  const [was, is] = [before, mergeTexts(before.domain, own, included, lapsed)].map(({ served }) => served.map(spelt).sort().join('\n'));
  return fits(own) && fits(included) && was === is;
}

/** @type {(merged: Merged) => string[]} */
const ownLapsed = ({ lapsed, owners }) => lapsed.filter((host) => owners.some(({ server }) => server === host));

/** @type {(manager: Version) => Error} */
const uncopied = ({ name }) => new Error(`the records of ${unicode(name)} cannot be copied, since they do not fit or are not plain text. The manager can be dismissed only without keeping them`);

/**
 * Returns a name's own text, which has no $INCLUDE line, followed by all that its manager has added to what is served. It throws if it cannot.
 * @type {(merged: Merged, own: string, manager: Version) => string}
 */
export function withManagersRecords(merged, own, manager) {
  const { domain, served, owners, offered, managed } = merged;
  if (managed.length === 0) return own;
  const directives = entries(own).map(({ words }) => words[0].toUpperCase());
  const guards = served.filter((record) => !owners.includes(record) && !managed.includes(record));
  const between = [
    directives.includes('$ORIGIN') ? `$ORIGIN ${domain}.\n` : '',
    directives.includes('$TTL') ? `$TTL ${DEFAULT_TTL}\n` : '',
    ...guards.map(({ host, type, value }) => `${relative(host, `${domain}.`)} ${type} ${value}\n`),
  ].join('');
  const starts = [ended(own), ...copiesOf(domain, own, owners, served)]; // The line of a server that has lapsed would hide its host's guard.
  const copies = copiesOf(domain, exactText(manager), offered, managed);
  const text = starts.flatMap((start) => copies.map((copy) => start + between + copy)).find((whole) => servesTheSame(merged, whole, '', ownLapsed(merged)));
  if (!isText(manager) || text === undefined) throw uncopied(manager);
  return text;
}

/** @type {(domain: string, text: string) => string} */
const dedicated = (domain, text) => (fits(dedication(domain) + text) ? dedication(domain) + text : text);

/**
 * Returns the text for a manager that takes the place of another. It throws if it cannot.
 * @type {(merged: Merged, own: string, manager: Version) => string}
 */
export function textForSuccessor(merged, own, manager) {
  const { domain, offered, managed } = merged;
  const text = copiesOf(domain, exactText(manager), offered, managed).map((copy) => dedicated(domain, copy)).find((copy) => servesTheSame(merged, own, copy, ownLapsed(merged)));
  if (!isText(manager) || text === undefined) throw uncopied(manager);
  return text;
}

/**
 * Returns the text for a manager that takes over all of a name's own records, or null if they would not be served the same from there.
 * @type {(merged: Merged, own: string) => string | null}
 */
export function textForFirstManager(merged, own) {
  const { domain, owners, served } = merged;
  const text = copiesOf(domain, own, owners, served).map((copy) => dedicated(domain, copy)).find((copy) => servesTheSame(merged, '', copy, []));
  return (served.length > 0 && text) || null;
}
