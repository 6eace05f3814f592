// Zone text as the rows of a form, and back. A line that the owner has not touched is written back exactly as it was read, so
// that using the form never disturbs a comment, a TTL or the layout. Whether a record is valid is not judged here.

import { canonical } from '../src/index.js';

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

const ENDS_IN_A_HOST = ['CNAME', 'DNAME', 'MX', 'NS', 'PTR', 'SRV'];
const MAX_STRING_BYTES = 255;

const QUOTED_OR_ESCAPED = /"(?:[^"\\]|\\.)*"?|\\./g;
const RECORD = new RegExp(String.raw`^(${HOST})((?:\s+(?:IN|\d\w*))*)\s+(?!IN\b)([A-Z][A-Z0-9-]*)(?:\s+(.*))?$`, 'i');

/** Returns a line with its quoted and escaped parts blanked out, so that only the punctuation which counts is left. */
export const masked = (line) => line.replace(QUOTED_OR_ESCAPED, (part) => '_'.repeat(part.length));

/**
 * Returns a row for each line. A record's row is {name, type, value, read}, where `read` tells how its line was written. Any
 * other line's row is {read} alone. The result is null if a line cannot be understood without those before it, because it
 * follows $ORIGIN or lies within parentheses.
 */
export function toRows(text) {
  const rows = [];
  let owner = '@';
  for (const line of text ? text.replace(/\n$/, '').split('\n') : []) {
    const [bare] = masked(line).split(';');
    if (/^\$ORIGIN/i.test(bare) || bare.split('(').length !== bare.split(')').length) return null;
    const entry = line.slice(0, bare.length).trimEnd();
    const first = entry.match(/^[^\s$]\S*/)?.[0];
    owner = first ?? owner;
    const [isRecord, , ttlAndClass, type, written = ''] = entry.match(RECORD) ?? [];
    if (!isRecord) {
      rows.push({ read: { line, name: first } });
      continue;
    }
    const fields = { name: owner, type: type.toUpperCase(), value: /^TXT$/i.test(type) ? unquoted(written) : written };
    rows.push({ ...fields, read: { ...fields, line, written, inherits: !first, ttlAndClass: ttlAndClass.trim(), comment: line.slice(bare.length).trim() } });
  }
  return rows;
}

/** Returns the zone text for the rows of a name. A row with neither a name nor a value is left out. */
export function toText(rows, domain) {
  let [text, owner] = ['', '@'];
  for (const row of rows) {
    const { read = {} } = row;
    if (!row.type) {
      text += `${read.line}\n`;
      owner = read.name ?? owner;
    } else if (row.name.trim() || row.value.trim()) {
      const name = row.name === read.name ? row.name : relative(row.name.trim(), domain);
      const sameData = row.type === read.type && row.value === read.value;
      // A line that starts with a space takes its name from the line before, which may have been changed or removed.
      const asRead = sameData && name === read.name && (!read.inherits || name === owner);
      const parts = [name, read.ttlAndClass, row.type, sameData ? read.written : spelled(row.type, row.value.trim()), read.comment];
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
function spelled(type, value) {
  if (type === 'TXT' && value && !value.startsWith('"')) return quoted(value);
  if (!ENDS_IN_A_HOST.includes(type)) return value;
  const end = masked(value).split(';')[0].trimEnd().length; // before a comment
  return value.slice(0, end).replace(/\S+$/, asciiHost).replace(/\.[a-z][a-z0-9-]*$/i, '$&.') + value.slice(end);
}

const unquoted = (written) => written.match(/^"(?!\s)([^"\\]+)(?<!\s)"$/)?.[1] ?? written;

/** A long text, such as a DKIM key, has to be written as several strings, which its readers join again. */
function quoted(text) {
  const strings = [''];
  for (const character of text) {
    if (new TextEncoder().encode(strings.at(-1) + character).length > MAX_STRING_BYTES) strings.push('');
    strings[strings.length - 1] += character;
  }
  return strings.map((string) => `"${string.replace(/["\\]/g, '\\$&')}"`).join(' ');
}
