// Copying records between a name and its manager, so that visitors are served the same afterwards. Lines are copied as they are written.

import { absolute, entries, mergeRecords, typeAndValues } from '../owner/include.js';
import { exactText } from '../owner/references.js';
import { textOf } from '../owner/served.js';
import { dedication } from './dedicated.js';
import { unicode } from './text.js';
import { DEFAULT_TTL } from './zone.js';

export const MAX_DATA = 4096;

/** @typedef {import('./history.js').Version} Version */
/** @typedef {import('../owner/include.js').DNSRecord} DNSRecord */
/** @typedef {import('../owner/include.js').Merged} Merged */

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
 * Returns a text with no records but the wanted ones, and with no $INCLUDE line. Any other would come into force in its new place: a
 * manager's record that the owner's had kept out, or a name server that has lapsed.
 * @type {(domain: string, text: string, wanted: DNSRecord[]) => string}
 */
function only(domain, text, wanted) {
  const lines = ended(text).replaceAll('\r\n', '\n').split(/(?<=\n)/);
  let [origin, host, lastKept] = [`${domain}.`, `${domain}.`, ''];
  for (const { words, first, end } of entries(text)) {
    const { type, values } = typeAndValues(words);
    if (type === '$ORIGIN') origin = absolute(values.join(' '), origin);
    if (type === '$ORIGIN' || type === '$TTL') continue;
    if (words[0] && !words[0].startsWith('$')) host = absolute(words[0], origin);
    if (!wanted.some((record) => record.host === host && record.type === type && record.value === values.join(' '))) {
      lines.fill('', first, end);
      continue;
    }
    if (!words[0] && host !== lastKept) lines[first] = relative(host, origin) + lines[first]; // It took its host from a line that is not there.
    lastKept = host;
  }
  return lines.join('').replace(dedication(domain), '');
}

/** @type {(before: Merged, own: string, included: string, lapsed: string[]) => boolean} */
function servesTheSame(before, own, included, lapsed) {
  const [ownText, includedText] = [own, included].map((text) => textOf(/** @type {Version} */ ({ data: new TextEncoder().encode(text) })));
  const [was, is] = [before, mergeRecords(before.domain, ownText, includedText, lapsed)].map(({ served }) => served.map(({ host, type, value }) => `${host} ${type} ${value}`).sort());
  return was.join('\n') === is.join('\n');
}

/** @type {(manager: Version) => Error} */
const uncopied = ({ name }) => new Error(`the records of ${unicode(name)} cannot be copied, since they do not fit or are not plain text. Dismiss the manager without keeping them, and enter those that you need`);

/**
 * Returns a name's own text, which has no $INCLUDE line, followed by all that its manager has added to what is served. It throws if it cannot.
 * @type {(merged: Merged, own: string, manager: Version) => string}
 */
export function withManagersRecords(merged, own, manager) {
  const { domain, served, owners, managed, lapsed } = merged;
  const directives = entries(own).map(({ words }) => words[0].toUpperCase());
  const guards = served.filter((record) => !owners.includes(record) && !managed.includes(record));
  const text = [
    ended(own),
    directives.includes('$ORIGIN') ? `$ORIGIN ${domain}.\n` : '',
    directives.includes('$TTL') ? `$TTL ${DEFAULT_TTL}\n` : '',
    ...guards.map(({ host, type, value }) => `${relative(host, `${domain}.`)} ${type} ${value}\n`),
    only(domain, exactText(manager), managed),
  ].join('');
  if (managed.length === 0) return own;
  if (!isText(manager) || !fits(text) || !servesTheSame(merged, text, '', lapsed)) throw uncopied(manager);
  return text;
}

/** @type {(domain: string, text: string) => string} */
const dedicated = (domain, text) => (fits(dedication(domain) + text) ? dedication(domain) + text : text);

/**
 * Returns the text for a manager that takes the place of another. It throws if it cannot.
 * @type {(merged: Merged, own: string, manager: Version) => string}
 */
export function textForSuccessor(merged, own, manager) {
  const text = dedicated(merged.domain, only(merged.domain, exactText(manager), merged.managed));
  if (!isText(manager) || !fits(text) || !servesTheSame(merged, own, text, merged.lapsed)) throw uncopied(manager);
  return text;
}

/**
 * Returns the text for a manager that takes over all of a name's own records, or null if they would not be served the same from there.
 * @type {(merged: Merged, own: string) => string | null}
 */
export function textForFirstManager(merged, own) {
  const text = dedicated(merged.domain, only(merged.domain, own, merged.served));
  return merged.served.length > 0 && fits(text) && servesTheSame(merged, '', text, []) ? text : null;
}
