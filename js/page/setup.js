// The records of a site and of mail, for an owner who knows only what their providers have told them.

import { rowProblem } from './fields.js';
import { asciiHost, toRows, toText } from './zone.js';

/** @typedef {{name: string, type: string, value: string}} Row */
/** @typedef {{site: string, mail: string, sender: string}} Answers each may be empty, and then changes nothing */

const ADDRESSES = ['A', 'AAAA', 'CNAME'];

/** @type {(typed: string) => string[]} */
const listOf = (typed) => typed.split(/[\s,;]+/).filter(Boolean);

/**
 * Providers give a host's whole name, often as a link.
 * @type {(typed: string) => string}
 */
function wholeHost(typed) {
  const host = typed.replace(/^https?:\/\//i, '').replace(/\/$/, '').replace(/\.$/, '');
  if (!/^[^./@:"\\]+(?:\.[^./@:"\\]+)+$/.test(host) || /^[\d.]+$/.test(host)) throw new Error(`“${typed}” is not a server’s name, such as mail.example.net`);
  return `${host}.`;
}

/** @type {(typed: string, domain: string) => Row[]} */
function siteRows(typed, domain) {
  const given = listOf(typed.replace(/https?:\/\/\[?([\d.]+|[\da-f]*:[\da-f:]+)\]?\/?(?=$|[\s,;])/gi, '$1'));
  /** @param {string} value */
  const typeOf = (value) => (/^[\d.]+$/.test(value) ? 'A' : /^[\da-f]*:[\da-f:.]+$/i.test(value) ? 'AAAA' : 'CNAME');
  if (given.every((value) => typeOf(value) !== 'CNAME')) {
    return [...given.map((value) => ({ name: '@', type: typeOf(value), value })), { name: 'www', type: 'CNAME', value: '@' }];
  }
  if (given.length > 1) throw new Error('give the site’s addresses, or else the name of one server');
  const server = wholeHost(given[0]);
  const isTheSite = asciiHost(server).toLowerCase().replace(/^www\./, '') === `${domain}.`;
  if (isTheSite) throw new Error(`“${given[0]}” is the site that you are setting up. Give the address of its server, which your provider has told you`);
  return [{ name: 'www', type: 'CNAME', value: server }]; // DNS lets no alias stand at the name itself.
}

/**
 * Providers often print a priority before each server.
 * @type {(servers: string) => Row[]}
 */
function mailRows(servers) {
  const given = [...servers.matchAll(/(?:(\d+)[ \t]+)?([^\s,;]+)/g)];
  return given.map(([, priority, host], i) => ({ name: '@', type: 'MX', value: `${priority ?? 10 * (i + 1)} ${wholeHost(host)}` }));
}

/**
 * A provider's whole record is taken as it is. One that is made here ends in a soft failure, since a provider may send from servers that
 * the owner has not heard of.
 * @type {(sender: string) => Row}
 */
function senderRow(sender) {
  const [whole] = sender.replace(/"\s+"/g, '').match(/\bv=spf1\s[^"“”]+/i) ?? [];
  if (whole) return { name: '@', type: 'TXT', value: whole.trim().replace(/\s+/g, ' ') };
  const includes = listOf(sender).map((host) => `include:${wholeHost(host.replace(/^include:/i, '')).slice(0, -1)}`);
  return { name: '@', type: 'TXT', value: ['v=spf1 mx', ...includes, '~all'].join(' ') };
}

/** @type {(row: Row) => boolean} */
const isSPF = ({ type, value }) => type === 'TXT' && /^"?v=spf1\b/i.test(value);

/** @type {(host: string, domain: string) => string} */
const shortHost = (host, domain) => host.toLowerCase().replace(`${domain}.`, '@').replace(/\.@$/, '');

/**
 * A site that moves to a server's name leaves its old addresses, or visitors of the bare name would go on reaching the old server.
 * @type {(rows: Row[], domain: string) => Row[]}
 */
function withoutBareAddresses(rows, domain) {
  const left = rows.filter((row) => !row.type || !replaces({ name: '@', type: 'A', value: '' }, row, domain));
  const user = left.find(({ type, value }) => ['CNAME', 'MX', 'NS', 'SRV'].includes(type) && shortHost(value.replace(/.*\s/, ''), domain) === '@');
  if (user && left.length < rows.length) {
    throw new Error(`the site would leave the address of @, which “${user.name} ${user.type} ${user.value}” needs. Change that record first, or change only the row for www`);
  }
  return left;
}

/** @type {(added: Row, old: Row, domain: string) => boolean} */
function replaces(added, old, domain) {
  if (shortHost(old.name, domain) !== added.name) return false;
  if (isSPF(added)) return isSPF(old);
  return ADDRESSES.includes(added.type) ? ADDRESSES.includes(old.type) : old.type === added.type;
}

/**
 * Returns a name's text with the records for some answers, in place of those that did the same job.
 * @type {(domain: string, text: string, answers: Answers) => string}
 */
export function withSetup(domain, text, { site, mail, sender }) {
  const rows = /** @type {Row[] | null} */ (toRows(text, domain));
  if (!rows) throw new Error('these records use $ORIGIN or several lines, so they can be changed only as zone text');
  // An SPF record that the owner has may list senders which the answers leave out.
  const needsSPF = sender.trim() || (mail.trim() && !rows.some((old) => old.type && replaces(senderRow(''), old, domain)));
  const added = [...(site.trim() ? siteRows(site, domain) : []), ...mailRows(mail), ...(needsSPF ? [senderRow(sender)] : [])];
  if (added.length === 0) throw new Error('fill in at least one of the fields');
  for (const row of added) {
    const problem = rowProblem(row);
    if (problem) throw new Error(`“${row.value}” cannot be used. ${problem.words.replace(/\.$/, '')}`);
  }
  const all = [...rows.filter((old) => !old.type || !added.some((row) => replaces(row, old, domain))), ...added];
  const isHosted = added.some(({ type, value }) => type === 'CNAME' && value !== '@');
  return toText(isHosted ? withoutBareAddresses(all, domain) : all, domain);
}
