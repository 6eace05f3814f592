// The $INCLUDE line, and the rule by which included records are merged with the owner's. This follows internal/gateway/zone, and shares its
// test cases. It reads only hosts and types, so whether a record's value is valid is not judged here.

const MAX_ENTRIES = 100;
const NUMBERED = /** @type {Record<string, string>} */ ({ 1: 'A', 2: 'NS', 5: 'CNAME', 15: 'MX', 16: 'TXT', 28: 'AAAA', 39: 'DNAME', 43: 'DS', 44: 'SSHFP', 52: 'TLSA', 64: 'SVCB', 65: 'HTTPS', 257: 'CAA' });

/** @typedef {{name: string, since: number}} Include */
/** @typedef {{words: string[], first: number, end: number}} Entry its first word is '' if it begins with a space, and it has the lines from first up to end */
/** @typedef {{host: string, type: string, value: string, server?: string, target?: string}} DNSRecord `target` is that of a CNAME or a DNAME */

/** @type {(text: string) => string[]} */
const linesOf = (text) => text.match(/[^\n]*\n|[^\n]+/g) ?? [];

/**
 * Returns each record or directive, without its comments and parentheses.
 * @type {(text: string) => Entry[]}
 */
export function entries(text) {
  /** @type {Entry[]} */
  const found = [];
  let [entry, depth, first] = ['', 0, 0];
  linesOf(text).forEach((line, i, lines) => {
    entry += line.replace(/\n$/, '').replace(/"(?:[^"\\]|\\.?)*"?|\\.|;.*|[()\t\r]/gs, (part) => {
      if (/^["\\]/.test(part) || (part === ')' && depth === 0)) return part;
      depth += Number(part === '(') - Number(part === ')');
      return part.startsWith(';') ? '' : ' ';
    });
    if (depth > 0) entry += i + 1 < lines.length ? ' ' : '(';
    if (depth > 0 && i + 1 < lines.length) return;
    const words = entry.match(/(?:"(?:[^"\\]|\\.?)*"?|\\.?|[^ "\\])+/gs);
    if (words) found.push({ words: entry.startsWith(' ') ? ['', ...words] : words, first, end: i + 1 });
    [entry, first] = ['', i + 1];
  });
  return found;
}

/**
 * Returns an entry's type or directive, in upper case, and the words after that. The type is '' if there is none.
 * @type {(words: string[]) => {type: string, values: string[]}}
 */
export function typeAndValues(words) {
  const at = words[0].startsWith('$') ? 0 : words.findIndex((word, i) => i > 0 && !/^(\d|IN$|CLASS)/i.test(word));
  const type = (words[at] ?? '').toUpperCase().replace(/^TYPE0*(\d+)$/, (_, number) => NUMBERED[number] ?? `TYPE${number}`);
  return { type, values: words.slice(at + 1) };
}

/** @type {(entry: Entry) => boolean} */
const isInclude = ({ words }) => words[0].toUpperCase() === '$INCLUDE';

/**
 * Returns the line that counts in a name's text, if there is one.
 * @type {(domain: string, text: string) => Include | null}
 */
export function includeOf(domain, text) {
  for (const { words } of entries(text).slice(0, MAX_ENTRIES).filter(isInclude)) {
    const [, name, since] = words.slice(1).join(' ').match(/^((?!(?!xn)..--)[a-z0-9](?:[a-z0-9-]{0,61}[a-z0-9])?\.ark) ([1-9]\d*)$/) ?? [];
    if (name && name !== domain && Number.isSafeInteger(Number(since))) return { name, since: Number(since) };
  }
  return null;
}

/**
 * Takes out every $INCLUDE line, or a second would come into force.
 * @type {(text: string) => string}
 */
export function withoutInclude(text) {
  const lines = linesOf(text);
  for (const { first, end } of entries(text).filter(isInclude)) lines.fill('', first, end);
  return lines.join('');
}

/** @type {(text: string, include: Include) => string} */
export const withInclude = (text, { name, since }) => `$INCLUDE ${name} ${since}\n${withoutInclude(text)}`;

/**
 * Returns a host whole and in lower case, with one spelling for each escape.
 * @type {(word: string, origin: string) => string}
 */
export function absolute(word, origin) {
  const name = word.replace(/\\(\d{3}|.)/g, (_, escaped) => {
    const character = escaped.length === 3 ? String.fromCharCode(Number(escaped)) : escaped;
    return /[\w*-]/.test(character) ? character : `\\${String(character.charCodeAt(0)).padStart(3, '0')}`;
  }).toLowerCase();
  return name === '@' ? origin : name.endsWith('.') ? name : `${name}.${origin}`;
}

/**
 * Returns the absolute host of an NS record, whose values may be in the generic form of RFC 3597.
 * @type {(values: string[], origin: string) => string}
 */
export function serverOf(values, origin) {
  if (values[0] !== '\\#' || values.length < 3) return absolute(values.join(' '), origin);
  const wire = (values.slice(2).join('').match(/../g) ?? []).map((pair) => parseInt(pair, 16));
  let host = '';
  for (let at = 0; wire[at] > 0; at += 1 + wire[at]) {
    host += `${wire.slice(at + 1, at + 1 + wire[at]).map((byte) => `\\${String(byte).padStart(3, '0')}`).join('')}.`;
  }
  return absolute(host, origin);
}

/** @type {(host: string, ancestor: string) => boolean} */
export const within = (host, ancestor) => `.${host}`.endsWith(`.${ancestor}`);

/** @type {(record: DNSRecord) => boolean} */
const isAddress = ({ type }) => type === 'A' || type === 'AAAA';

/**
 * Returns the highest delegation at or above a host.
 * @type {(records: DNSRecord[], host: string) => string | undefined}
 */
export const cutOf = (records, host) => records.filter((r) => r.type === 'NS' && within(host, r.host)).sort((r, s) => r.host.length - s.host.length)[0]?.host;

/**
 * Returns the host whose records answer for one under `top`: itself, or the wildcard that covers it, or else ''.
 * @type {(records: DNSRecord[], host: string, top: string) => string}
 */
export function sourceOf(records, host, top) {
  /** @type {(name: string) => boolean} */
  const exists = (name) => records.some((record) => within(record.host, name));
  let encloser = host;
  while (encloser.length > top.length && !exists(encloser)) encloser = encloser.slice(encloser.indexOf('.') + 1);
  if (encloser === host) return host;
  return exists(`*.${encloser}`) ? `*.${encloser}` : '';
}

/**
 * Leaves out what a DNAME or a delegation hides, and sets apart each DS that has no delegation.
 * @type {(all: DNSRecord[]) => {kept: DNSRecord[], loneDS: DNSRecord[]}}
 */
function visible(all) {
  const redirections = all.filter((r) => r.type === 'DNAME' && !cutOf(all, r.host));
  const rest = all.filter((r) => !redirections.some(({ host }) => host !== r.host && within(r.host, host)));
  const servers = rest.filter((r) => r.type === 'NS' && cutOf(rest, r.host) === r.host).map((r) => r.server);
  const loneDS = rest.filter((r) => r.type === 'DS' && !cutOf(rest, r.host));
  const kept = rest.filter((r) => {
    const cut = cutOf(rest, r.host);
    return cut ? (cut === r.host && ['NS', 'DS'].includes(r.type)) || (isAddress(r) && servers.includes(r.host)) : r.type !== 'DS';
  });
  return { kept, loneDS };
}

/** @type {(type: string, value: string, origin: string) => {target?: string}} */
const aliasOf = (type, value, origin) => (type === 'CNAME' || type === 'DNAME' ? { target: serverOf(value.split(' '), origin) } : {});

/** @typedef {{text: string, invalid?: number[]}} Text with the indexes of the lines that are known not to parse */

/** @type {(domain: string, text: Text) => {kept: DNSRecord[], loneDS: DNSRecord[]}} */
function read(domain, { text, invalid = [] }) {
  /** @type {DNSRecord[]} */
  const records = [];
  let [origin, host] = [`${domain}.`, `${domain}.`];
  for (const { words, first } of entries(text).slice(0, MAX_ENTRIES)) {
    const [[start], { type, values }] = [words, typeAndValues(words)];
    const value = values.join(' ');
    if (type === '$ORIGIN') origin = absolute(value, origin);
    if (start.startsWith('$')) continue;
    if (start) host = absolute(start, origin);
    if (!type || /(?<!\\)\($/.test(words[words.length - 1]) || invalid.includes(first) || !within(host, `${domain}.`)) continue;
    const clashes = records.some((r) => r.host === host && (r.type === 'CNAME' || type === 'CNAME' || (r.type === type && (type === 'DNAME' || r.value === value))));
    if (!clashes) records.push({ host, type, value, server: type === 'NS' ? serverOf(value.split(' '), origin) : undefined, ...aliasOf(type, value, origin) });
  }
  return visible(records);
}

/** @type {(record: DNSRecord) => boolean} */
export const isHost = (record) => isAddress(record) || record.type === 'CNAME';

/** @type {(record: DNSRecord) => boolean} */
const isService = ({ type }) => type === 'HTTPS' || type === 'SVCB';

/** @type {(record: DNSRecord) => boolean} */
export const leadsOn = ({ type }) => ['CNAME', 'DNAME', 'NS'].includes(type);

/**
 * Says whether a record tells the visitors of a host where to connect.
 * @type {(record: DNSRecord, host: string) => boolean}
 */
function diverts(record, host) {
  if (isService(record) || (leadsOn(record) && within(record.host, `_https.${host}`))) {
    return record.host.replace(/^(\*\.)?(_[\w-]*\.)+/, '') === host;
  }
  return record.host === host && (isAddress(record) || record.type === 'DNAME');
}

/**
 * Says whether a record tells the visitors of a host which key to expect.
 * @type {(record: DNSRecord, host: string) => boolean}
 */
function vouchesFor(record, host) {
  if (record.type === 'TLSA' || leadsOn(record)) {
    return record.host.replace(/^((_\d+|\*)\.)?_(tcp|udp|sctp)\./, '') === host;
  }
  return record.host === host && record.type === 'SSHFP';
}

/** @type {(record: DNSRecord, host: string) => boolean} */
const answersForPorts = (record, host) => record.host === `*.${host}` && (isService(record) || leadsOn(record) || record.type === 'TLSA');

/**
 * Adds the empty texts that keep a manager's wildcards from answering for a delegation of the owner's that is not served, and for the
 * ports of the owner's hosts.
 * @type {(served: DNSRecord[], owners: DNSRecord[], managed: DNSRecord[], top: string) => void}
 */
function addGuards(served, owners, managed, top) {
  /** @type {(host: string) => void} */
  const guard = (host) => {
    const fits = host.replace(/\\\d{3}/g, 'x').length < 255;
    if (fits && !served.some((record) => record.host === host)) served.push({ host, type: 'TXT', value: '""' });
  };
  for (const { host, type } of owners.filter((own) => own.type === 'NS' || own.type === 'DS')) {
    const source = sourceOf(served, host, top);
    const hidesOwners = type === 'DS' && owners.some((own) => own.host === source && own.type !== 'DS');
    if (source !== host && !hidesOwners && managed.some((record) => record.host === source)) guard(host);
  }
  for (const wildcard of managed.filter((record) => owners.some((own) => isHost(own) && answersForPorts(record, own.host)))) {
    for (const label of ['_https', '_tcp', '_udp', '_sctp']) guard(`${label}.${wildcard.host.slice('*.'.length)}`);
  }
}

/**
 * Leaves out the NS records of some servers, and the DS records of a delegation that then has none.
 * @type {(records: DNSRecord[], lapsed: string[]) => DNSRecord[]}
 */
function withoutServers(records, lapsed) {
  if (lapsed.length === 0) return records;
  const left = records.filter(({ server }) => !server || !lapsed.includes(server));
  return left.filter(({ host, type }) => type !== 'DS' || left.some((other) => other.type === 'NS' && other.host === host));
}

/**
 * Says why an included record may not stand beside the owner's, or returns ''.
 * @type {(owners: DNSRecord[], record: DNSRecord, top: string) => string}
 */
function objection(owners, record, top) {
  const { host, type } = record;
  /** @type {(name: string) => boolean} */
  const exists = (name) => owners.some((own) => own.type !== 'DS' && within(own.host, name));
  for (const own of owners) {
    const [sameHost, isAbove] = [own.host === host, within(own.host, host)];
    if (sameHost && own.type === type) return 'would join the owner’s records';
    if (sameHost && (own.type === 'CNAME' || type === 'CNAME')) return 'would put a CNAME beside another record';
    if (isAbove && ((type === 'NS' && !(sameHost && own.type === 'DS')) || (type === 'DNAME' && !sameHost))) return 'would hide the owner’s records';
    if (own.type === 'NS' && within(host, own.host)) return 'would join the owner’s delegation';
    if (isHost(own) && diverts(record, own.host)) return 'would take visitors from the owner’s address';
    if (isHost(own) && vouchesFor(record, own.host)) return 'would vouch for a key of the owner’s host';
    if (isHost(own) && answersForPorts(record, own.host) && exists(host)) return 'would answer for the ports of the owner’s host';
    if (own.type === 'CAA' && within(host, own.host) && ['CAA', 'CNAME'].includes(type) && owners.some((other) => within(other.host, host))) return 'would take the place of the owner’s CAA record';
  }
  let encloser = host;
  while (encloser !== top && !exists(encloser)) encloser = encloser.slice(encloser.indexOf('.') + 1);
  return encloser !== host && exists(`*.${encloser}`) ? 'would hide the owner’s wildcard' : '';
}

/**
 * What a name serves, as zone.Served in Go.
 * @typedef {object} Merged
 * @property {string} domain
 * @property {DNSRecord[]} served the owner's records, then the manager's, then the guards
 * @property {DNSRecord[]} managed those of `served` that come from the included text
 * @property {(DNSRecord & {why: string})[]} leftOut the included records that are not served
 * @property {DNSRecord[]} owners the records of the name's own text, served or not
 * @property {DNSRecord[]} offered those of the included text
 * @property {Include | null} include
 * @property {string[]} lapsed
 */

/**
 * Works out what a name serves. Lapsed name servers are removed before anything is decided by what exists, though the owner's still keep
 * the manager's records out.
 * @type {(domain: string, own: Text, included: Text, lapsed?: string[]) => Merged}
 */
export function mergeRecords(domain, ownText, includedText, lapsed = []) {
  const [own, included, top] = [read(domain, ownText), read(domain, includedText), `${domain}.`];
  const [owners, offered] = [own, included].map(({ kept, loneDS }) => [...kept, ...loneDS]);
  const admitted = withoutServers(offered.filter((record) => !objection(owners, record, top)), lapsed);
  const undelegated = own.loneDS.filter((ds) => !admitted.some(({ host, type }) => host === ds.host && type === 'NS'));
  /** @type {(record: DNSRecord) => string} */
  const bypass = ({ host }) => (undelegated.some((ds) => within(host, ds.host)) ? 'would get around the owner’s DS record' : '');
  const served = visible([...withoutServers(own.kept, lapsed), ...own.loneDS, ...admitted.filter((record) => !bypass(record))]).kept;
  const managed = served.filter((record) => offered.includes(record));
  addGuards(served, owners, managed, top);
  const leftOut = offered.filter((record) => !served.includes(record))
    .map((record) => ({ ...record, why: objection(owners, record, top) || bypass(record) || 'is hidden, or lacks its delegation' }));
  return { domain, served, managed, leftOut, owners, offered, include: includeOf(domain, ownText.text), lapsed };
}
