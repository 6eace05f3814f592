// Copying records between a name and its manager, so that visitors are served the same afterwards. Lines are copied as they are written.

import { entries } from '../owner/include.js';
import { exactText } from '../owner/references.js';
import { hostsWithOtherKeys, MENDS } from './guards.js';
import { mergeTexts, understoodIn, writtenIn } from './lines.js';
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
 * Returns a text with only the records that `keeps` accepts, and with no $INCLUDE line. Its $ORIGIN lines can go if no record that is kept needs one.
 * @type {(domain: string, text: string, keeps: (record: import('./lines.js').Written) => boolean, keepsOrigins?: boolean) => string}
 */
function only(domain, text, keeps, keepsOrigins = true) {
  const lines = ended(text).replaceAll('\r\n', '\n').split(/(?<=\n)/);
  for (const { words, first, end } of entries(text)) if (!keepsOrigins && words[0].toUpperCase() === '$ORIGIN') lines.fill('', first, end);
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
const uncopied = ({ name }) => new Error(`the records of ${unicode(name)} cannot be copied, since they do not fit, are not plain text, or would change a host’s keys. The manager can be dismissed only without keeping them`);

/** @type {(domain: string, records: DNSRecord[]) => string} */
const linesOf = (domain, records) => records.map(({ host, type, value }) => `${relative(host, `${domain}.`)} ${type} ${value}\n`).join('');

/**
 * Adds to a copy the guards that keep the keys of the owner's hosts as they were. It returns null if none can.
 * @type {(before: Merged, copy: string) => string | null}
 */
function withKeysKept(before, copy) {
  /** @param {string} text */
  const alone = (text) => mergeTexts(before.domain, text, '', ownLapsed(before));
  let text = copy;
  for (const mend of MENDS) {
    const after = alone(text);
    text += linesOf(before.domain, hostsWithOtherKeys(before, after).filter((host) => !host.startsWith('*.')).flatMap((host) => mend(after, host)));
  }
  return fits(text) && hostsWithOtherKeys(before, alone(text)).length === 0 ? text : null;
}

/**
 * Returns a name's own text, which has no $INCLUDE line, followed by what its manager has added to what is served. It throws if it cannot.
 * `skipped` has the manager's records that the page does not understand, and so leaves out.
 * @type {(served: Merged, own: string, manager: Version) => {text: string, skipped: string[]}}
 */
export function withManagersRecords({ domain, lapsed }, own, manager) {
  const isUnderstood = understoodIn(domain, exactText(manager));
  const skipped = writtenIn(domain, exactText(manager)).filter((record) => record.type !== '$INCLUDE' && !isUnderstood(record)).map(spelt);
  const understood = only(domain, exactText(manager), isUnderstood, false);
  const merged = mergeTexts(domain, own, understood, lapsed);
  const { served, owners, managed } = merged;
  if (managed.length === 0) return { text: own, skipped };
  const directives = entries(own).map(({ words }) => words[0].toUpperCase());
  const copy = [
    directives.includes('$ORIGIN') ? `$ORIGIN ${domain}.\n` : '',
    directives.includes('$TTL') ? `$TTL ${DEFAULT_TTL}\n` : '',
    linesOf(domain, served.filter((record) => !owners.includes(record) && !managed.includes(record))),
    only(domain, understood, (record) => managed.map(spelt).includes(spelt(record))),
  ].join('');
  const starts = [ended(own), ...copiesOf(domain, own, owners, served)]; // The line of a server that has lapsed would hide its host's guard.
  const whole = starts.map((start) => start + copy).find((text) => servesTheSame(merged, text, '', ownLapsed(merged)));
  const text = isText(manager) && whole && withKeysKept(merged, whole);
  if (!text) throw uncopied(manager);
  return { text, skipped };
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
