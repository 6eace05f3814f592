// What the page can tell by itself of which lines DNS serves. A mirror has the gateways' parser, but may lie, so its silence proves nothing.
// The page knows only plainly written records of the usual types, and says of any other line that it has not checked it.
// TestThePageJudgesLinesAsTheGatewaysDo compares this with the gateways' parser.

import { isIPv4 } from '../owner/addresses.js';
import { includeOf, mergeRecords } from '../owner/include.js';

const MAX_ENTRIES = 100;

/** @typedef {(word: string, domain: string) => boolean} Test */

/** @type {(most: number) => Test} */
const upTo = (most) => (word) => /^\d{1,10}$/.test(word) && Number(word) <= most;
const [isByte, isShort] = [upTo(255), upTo(65535)];

/** @type {(pattern: RegExp) => Test} */
const like = (pattern) => (word) => pattern.test(word);

/** @type {(word: string, domain: string) => string} */
const whole = (word, domain) => (word === '@' ? `${domain}.` : word.endsWith('.') ? word : `${word}.${domain}.`).toLowerCase();

/** @type {Test} */
const isName = (word, domain) => /^([\w-]{1,63}\.)+$/.test(whole(word, domain)) && whole(word, domain).length < 250;

/** @type {Test} */
const isHost = (word, domain) => isName(word, domain) && !/_|(^|\.)-|-(\.|$)/.test(word);

/** @type {Test} */
const isHostOrRoot = (word, domain) => word === '.' || isHost(word, domain);

/** @type {Test} */
const isIPv6 = (word) => /^[\da-f:]+$/i.test(word) && URL.canParse(`http://[${word}]`);

/** @type {Test} */
const isString = (word) => /^("([^"\\]|\\["\\])*"|[^"\\]+)$/.test(word) && new TextEncoder().encode(word.replace(/^"|"$/g, '')).length <= 255;

const isSHA256 = like(/^[\da-f]{64}$/i);

/** @type {Record<string, Test[]>} */
const FIELDS = {
  A: [isIPv4],
  AAAA: [isIPv6],
  CNAME: [isName],
  PTR: [isName],
  NS: [isHost],
  MX: [isShort, isHostOrRoot],
  SRV: [isShort, isShort, isShort, isHostOrRoot],
  CAA: [isByte, like(/^[a-z]{1,15}$/), like(/^"[ !#-[\]-~]{1,250}"$/)],
  DS: [isShort, isByte, like(/^2$/), isSHA256],
  SSHFP: [isByte, like(/^2$/), isSHA256],
  TLSA: [isByte, isByte, like(/^1$/), isSHA256],
};

const TTL = String.raw`(?:\d{1,9}|\d{1,3}[smhdw])`;
const RECORD = new RegExp(String.raw`^([\w@*.-]*)(?: ${TTL}(?: IN)?| IN(?: ${TTL})?)? ([A-Z]+) `, 'i');

/** @type {(text: string) => string[]} */
const wordsOf = (text) => (text.match(/;[^]*|(?:"(?:[^"\\]|\\[^]?)*"?|\\[^]?|[^ \t\r";\\])+/g) ?? []).filter((word) => !word.startsWith(';'));

/** @type {(domain: string, host: string, type: string, words: string[]) => boolean} */
function isPlain(domain, host, type, words) {
  const tests = type === 'TXT' ? words.map(() => isString) : FIELDS[type];
  const owner = type === 'NS' ? host : host.replace(/^\*\./, '');
  const isOurs = `.${owner}`.endsWith(`.${domain}.`) && (['A', 'AAAA', 'MX'].includes(type) ? isHost : isName)(owner, domain);
  return isOurs && words.length === tests?.length && tests.every((test, i) => test(words[i], domain));
}

/**
 * Reports whether gateways certainly read a line, which begins with its absolute host, as a sound record of that host and type.
 * @type {(domain: string, line: string) => boolean}
 */
export function isPlainLine(domain, line) {
  const [start = '', host = '', type = ''] = line.match(RECORD) ?? [];
  return isPlain(domain, host, type.toUpperCase(), wordsOf(line.slice(start.length)));
}

/**
 * Returns the lines, by index, that DNS certainly leaves out, and those that the page cannot judge. If there are neither, all is served.
 * @type {(domain: string, text: string) => {unserved: {line: number, words: string}[], unchecked: number[]}}
 */
export function judge(domain, text) {
  /** @type {ReturnType<typeof judge>} */
  const found = { unserved: [], unchecked: [] };
  const [{ served }, include] = [mergeRecords(domain, { text }, { text: '' }), includeOf(domain, text)];
  /** @type {number[]} */
  const displaced = [];
  let [host, entries, isAdrift, includeLine] = [`${domain}.`, 0, false, include && `$INCLUDE ${include.name} ${include.since}`];
  for (const [line, written] of text.split('\n').entries()) {
    const words = wordsOf(written);
    if (words.length === 0) continue;
    const entry = (/^[ \t\r]/.test(written) ? ' ' : '') + words.join(' ');
    if (!/^[ $]/.test(entry)) host = /^[\w@*.-]+$/.test(words[0]) ? whole(words[0], domain) : '';
    // After any of these, a line cannot be read by itself.
    isAdrift ||= ++entries > MAX_ENTRIES || /^\$ORIGIN|[()]/i.test(entry.replace(/"(?:[^"\\]|\\.)*"|\\./g, ''));
    const [start = '', , named = ''] = entry.match(RECORD) ?? [];
    const [type, value] = [named.toUpperCase(), entry.slice(start.length)];
    if (isAdrift) found.unchecked.push(line);
    else if (entry === includeLine) includeLine = null;
    else if (isPlain(domain, host, type, wordsOf(value))) {
      if (!served.some((record) => record.host === host && record.type === type && (type !== 'CNAME' || whole(record.value, domain) === whole(value, domain)))) displaced.push(line);
    } else if ([isByte, isShort].includes(FIELDS[type]?.[0]) && /^[a-z]/i.test(value)) found.unserved.push({ line, words: `The value of this ${type} record must begin with a number.` });
    else if (!new RegExp(`^\\$TTL ${TTL}$`, 'i').test(entry)) found.unchecked.push(line);
  }
  // A line that is not served displaces nothing, and a manager may supply a delegation.
  if (found.unchecked.length + found.unserved.length > 0 || include) found.unchecked.push(...displaced);
  else found.unserved.push(...displaced.map((line) => ({ line, words: 'It clashes with a CNAME, or is hidden by NS records, or is a DS record without any.' })));
  return found;
}
