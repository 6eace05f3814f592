// What is wrong with a row of the form, in words for somebody who has never seen a zone file. The mirror's parser is the judge of whether a
// record can be served, but it speaks of lines and tokens. This covers the types that the form offers, and finds no fault with any other.

import { textProblem } from './txt.js';
import { asciiHost, EXAMPLES, HOST, masked } from './zone.js';

/** @type {(text: string) => boolean} */
const isIPv4 = (text) => /^((25[0-5]|(2[0-4]|1\d|[1-9]?)\d)(\.(?!$)|$)){4}$/.test(text);

/** @type {(text: string) => boolean} */
const isIPv6 = (text) => /^[\da-f:.]+$/i.test(text) && URL.canParse(`http://[${text}]`);

/** @type {(most: number) => (text: string) => boolean} */
const isNumberUpTo = (most) => (text) => /^\d+$/.test(text) && Number(text) <= most;

const isShort = isNumberUpTo(65535);

/** @type {(text: string) => boolean} */
function isHost(text) {
  const host = asciiHost(text);
  return host === '.' || host === '@' || host.includes('\\') || (/^([\w*/-]{1,63}(\.|$))+$/.test(host) && host.length <= 254);
}

/** @type {(text: string) => boolean} */
const isTarget = (text) => isHost(text) && !isIPv4(text);

/**
 * For each type, a test of each word of its value, and what that value is.
 * @type {Record<string, [((word: string) => boolean)[], string]>}
 */
const VALUES = {
  A: [[isIPv4], 'An A record takes an IPv4 address: four numbers from 0 to 255'],
  AAAA: [[isIPv6], 'An AAAA record takes an IPv6 address'],
  CNAME: [[isTarget], 'A CNAME record takes the name of one host, and no IP address or web address'],
  NS: [[isTarget], 'An NS record takes the name of one name server, and no IP address'],
  MX: [[isShort, isTarget], 'An MX record takes a priority, and then the name of a mail server'],
  SRV: [[isShort, isShort, isShort, isTarget], 'An SRV record takes a priority, a weight, a port, and then the name of a host'],
  CAA: [[isNumberUpTo(255), (tag) => /^[a-z\d]+$/i.test(tag), () => true], 'A CAA record takes a number, a tag, and a value in quotes'],
};

/** @type {(type: string, value: string) => string} */
function valueProblem(type, value) {
  if (value === '') return 'This record needs a value.';
  if (type === 'TXT') return textProblem(value);
  const [bare] = masked(value).split(';');
  // Parentheses, and the generic form of RFC 3597, are for those who know zone files.
  if (!(type in VALUES) || bare.includes('(') || value.startsWith('\\#')) return '';
  const words = [...bare.matchAll(/\S+/g)].map(({ 0: word, index }) => value.slice(index, index + word.length));
  const [tests, rule] = VALUES[type];
  if (words.length === tests.length && tests.every((test, i) => test(words[i]))) return '';
  if (type === 'A' && isIPv6(value)) return 'That is an IPv6 address, so choose the type AAAA.';
  if (type !== 'A' && tests.length === 1 && isIPv4(value)) return 'That is an IPv4 address, so choose the type A.';
  return `${rule}, such as “${EXAMPLES[/** @type {keyof EXAMPLES} */ (type)]}”.`;
}

/**
 * Returns the field of a row that is wrong and why, or null if the row is sound or blank.
 * @param {{name: string, type: string, value: string}} row
 * @returns {{field: 'name' | 'value', words: string} | null}
 */
export function rowProblem(row) {
  const [name, value] = [row.name.trim(), row.value.trim()];
  if (name === '' && value === '') return null;
  if (name !== '' && !(new RegExp(`^${HOST}$`).test(name) && isHost(name))) {
    return { field: 'name', words: 'Give one host, such as www, or @ for the name itself. Each part has at most 63 letters, digits and hyphens.' };
  }
  const words = valueProblem(row.type, value);
  return words ? { field: 'value', words } : null;
}
