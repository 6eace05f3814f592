// Zone text as the rows of a form, and back. A line that the owner has not touched is written back exactly as it was read, so
// that using the form never disturbs a comment, a TTL or the layout. Whether a record is valid is not judged here.

import { canonical } from '../src/index.js';
import { shownText, writtenText } from './txt.js';

/** The types that the form offers, each with an example of its value. Any other can be written in the zone text. */
export const EXAMPLES = {
  A: '192.0.2.1',
  AAAA: '2001:db8::1',
  CNAME: 'pages.example.net',
  MX: '10 mail.example.net',
  TXT: 'v=spf1 mx -all',
  NS: 'ns1.example.net',
  SRV: '10 5 5060 sip.example.net',
  CAA: '0 issue "letsencrypt.org"',
};

/** What may stand in a row's name. Anything else would change how the rest of its line is read. */
export const HOST = String.raw`[^\s;$"\(\)\\]*`;

/** The end of a host that may be a whole one without its final dot. */
export const DOTLESS = /\.[a-z][a-z0-9-]*$/i;

const ENDS_IN_A_HOST = ['CNAME', 'DNAME', 'MX', 'NS', 'PTR', 'SRV'];

const QUOTED_OR_ESCAPED = /"(?:[^"\\]|\\.)*"?|\\./g;
const RECORD = new RegExp(String.raw`^(${HOST})((?:\s+(?:IN|\d\w*))*)\s+(?!IN\b)([A-Z][A-Z0-9-]*)(?:\s+(.*))?$`, 'i');

const TTL = /\d\w*/;

export const DEFAULT_TTL = '300';

const setOf = ({ name, type }, domain) => `${(name.endsWith('.') ? relative(name, domain) : name).toLowerCase()} ${type}`;

/** Returns a line with its quoted and escaped parts blanked out, so that only the punctuation which counts is left. */
export const masked = (line) => line.replace(QUOTED_OR_ESCAPED, (part) => '_'.repeat(part.length));

/**
 * Returns a row for each line. A record's row is {name, type, value, read}, where `read` tells how its line was written. Any
 * other line's row is {read} alone. The result is null if a line cannot be understood without those before it, because it
 * follows $ORIGIN or lies within parentheses.
 */
export function toRows(text, domain = '') {
  const rows = [];
  const servedTTLs = new Map();
  let [owner, defaultTTL] = ['@', DEFAULT_TTL];
  for (const line of text ? text.replace(/\n$/, '').split('\n') : []) {
    const [bare] = masked(line).split(';');
    if (/^\$ORIGIN/i.test(bare) || bare.split('(').length !== bare.split(')').length) return null;
    const entry = line.slice(0, bare.length).trimEnd();
    const first = entry.match(/^[^\s$]\S*/)?.[0];
    owner = first ?? owner;
    defaultTTL = entry.match(/^\$TTL[\s(]+(\d\w*)[\s)]*$/i)?.[1] ?? defaultTTL;
    const [isRecord, , ttlAndClass, type, written = ''] = entry.match(RECORD) ?? [];
    if (!isRecord) {
      rows.push({ read: { line, name: first } });
      continue;
    }
    const fields = { name: owner, type: type.toUpperCase(), value: /^TXT$/i.test(type) ? shownText(written) : written };
    const [set, ownTTL] = [setOf(fields, domain), ttlAndClass.match(TTL)?.[0] ?? defaultTTL];
    if (!servedTTLs.has(set)) servedTTLs.set(set, ownTTL);
    const sharedTTL = servedTTLs.get(set) === ownTTL ? undefined : servedTTLs.get(set);
    rows.push({ ...fields, read: { ...fields, line, written, sharedTTL, inherits: !first, ttlAndClass: ttlAndClass.trim(), comment: line.slice(bare.length).trim() } });
  }
  return rows;
}

/** Returns the zone text for the rows of a name. A row with neither a name nor a value is left out. */
export function toText(rows, domain) {
  const hosts = rows.filter((row) => row.type).flatMap((row) => {
    const host = relative(row.name.trim(), domain).toLowerCase();
    return ['NS', 'DNAME'].includes(row.type) ? [host, `*.${host}`] : host;
  });
  const begun = new Set();
  let [text, owner] = ['', '@'];
  for (const row of rows) {
    const { read = {} } = row;
    if (!row.type) {
      text += `${read.line}\n`;
      owner = read.name ?? owner;
    } else if (row.name.trim() || row.value.trim()) {
      const name = row.name === read.name ? row.name : relative(row.name.trim(), domain);
      const sameData = row.type === read.type && row.value === read.value;
      // The records of one host and type share the TTL of their first line, which must not go with that line.
      const set = setOf({ name, type: row.type }, domain);
      const ttl = read.sharedTTL && set === setOf(read, domain) && !begun.has(set) && !TTL.test(read.ttlAndClass) && read.sharedTTL;
      begun.add(set);
      // A line that starts with a space takes its name from the line before, which may have been changed or removed.
      const asRead = sameData && !ttl && name === read.name && (!read.inherits || name === owner);
      const parts = [name, ttl, read.ttlAndClass, row.type, sameData ? read.written : spelled(row, hosts), read.comment];
      text += `${asRead ? read.line : parts.filter(Boolean).join(' ')}\n`;
      owner = name;
    }
  }
  return text;
}

/** DNS carries an international host as ASCII, and so does every browser that asks for it. A part that has no such form stays as it is. */
export const asciiHost = (host) =>
  host.split(/[.。．｡]/).map((label) => (/\P{ASCII}/u.test(label) && canonical(label)?.replace(/\.ark$/, '')) || label).join('.');

/** People type a host's whole name, which zone text would put under the domain a second time. */
function relative(typed, domain) {
  const name = asciiHost(typed);
  const whole = name.toLowerCase().replace(/\.$/, '');
  if (name === '' || whole === domain) return '@';
  return whole.endsWith(`.${domain}`) ? whole.slice(0, -domain.length - 1) : name;
}

/** Adds what people leave out, since DNS providers' forms add it for them: the quotes of a text, and the final dot of a host. */
function spelled({ type, value: typed, read }, hosts) {
  const value = typed.trim();
  if (type === 'TXT') return writtenText(value);
  if (!ENDS_IN_A_HOST.includes(type)) return value;
  const end = masked(value).split(';')[0].trimEnd().length; // before a comment
  // A dot would turn a host under this name into somebody else's. Such a target has records here, or ends as the row's saved one does.
  const ending = (host) => host?.match(DOTLESS)?.[0];
  const isHere = (host) => hosts.some((own) => own === host || (own.startsWith('*.') && host.endsWith(own.slice(1))));
  const isWhole = (host) => ending(host) && ending(host) !== ending(read?.written) && !isHere(host.toLowerCase());
  return value.slice(0, end).replace(/\S+$/, asciiHost).replace(/\S+$/, (host) => (isWhole(host) ? `${host}.` : host)) + value.slice(end);
}
