// Showing text that strangers chose.

import { toUnicode } from 'punycode/punycode.es6.js';

export function unicode(name) {
  try {
    return toUnicode(name);
  } catch {
    return name;
  }
}

/** Returns the name in what a person has typed, which may be a site's address, as copied from a browser. */
export const typedName = (typed) => typed.trim().replace(/^(?:https?:\/\/)?([^\s/?#:@]+\.ark\.?)(?::\d+)?(?:[/?#].*)?$/i, '$1');

/** Spells out the characters that could hide or reorder what is around them. */
export const visible = (text) => text.replace(/(?![\n\t])[\p{Cc}\p{Cf}]/gu, (c) => `\\u{${c.codePointAt(0).toString(16)}}`);

const SCRIPTS = 'Latin Cyrillic Greek Armenian Georgian Cherokee Hebrew Arabic Devanagari Bengali Tamil Thai Han Hiragana Katakana Bopomofo Hangul'
  .split(' ')
  .map((script) => [script, new RegExp(`\\p{Script=${script}}`, 'u')]);

// The mixtures in which Japanese, Chinese and Korean are written: UTS #39's "highly restrictive" level.
const CUSTOMARY = [['Latin', 'Han', 'Hiragana', 'Katakana'], ['Latin', 'Han', 'Bopomofo'], ['Latin', 'Han', 'Hangul']];

// The commonest imitations of ASCII letters, from Cyrillic, Greek, Armenian and extended Latin.
const IMITATIONS = 'асԁеһіјӏорԛѕԝхуαικνορυօոսɑɡıɩ';
const ORIGINALS = 'acdehijlopqswxyaikvopuonuagii';

/** Says why a canonical name may deceive, or returns ''. The page works this out itself, since a mirror could keep quiet. */
export function lookalike(name) {
  const letters = [...unicode(name).replace(/\.ark$/, '')];
  const scripts = new Set(
    letters.filter((c) => !/[\p{Script=Common}\p{Script=Inherited}]/u.test(c)).map((c) => SCRIPTS.find(([, has]) => has.test(c))?.[0] ?? 'other'),
  );
  const reasons = [];
  if (scripts.size > 1 && !CUSTOMARY.some((allowed) => [...scripts].every((script) => allowed.includes(script)))) {
    reasons.push(`mixes ${[...scripts].join(' and ')} letters`);
  }
  const twin = letters.map((c) => ORIGINALS[IMITATIONS.indexOf(c)] ?? c).join('');
  if (twin !== letters.join('') && /^[a-z0-9-]+$/.test(twin)) reasons.push(`looks like ${twin}.ark, which is a different name`);
  return reasons.length > 0 ? `This name ${reasons.join(', and ')}.` : '';
}

const regions = new Intl.DisplayNames('en', { type: 'region' });

export const country = (operator) => (/^[A-Za-z]{2}$/.test(operator.country) ? regions.of(operator.country.toUpperCase()) : operator.name);

export const count = (n, noun) => `${n.toLocaleString('en')} ${noun}${n === 1 ? '' : 's'}`;

export const sentence = (words) => `${words.replace(/^./, (c) => c.toUpperCase())}.`;

export const clock = (ms) => new Date(ms).toLocaleTimeString();

export const short = (digest) => `${digest.slice(0, 10)}…`;

/** Returns the lines of two texts as [sign, line], where the sign is '-', '+' or ' ', by their longest common subsequence. */
export function diff(before, after) {
  const [a, b] = [before, after].map((text) => (text ? text.replace(/\n$/, '').split('\n') : []));
  const common = Array.from({ length: a.length + 1 }, () => new Uint16Array(b.length + 1));
  for (let i = a.length - 1; i >= 0; i--) {
    for (let j = b.length - 1; j >= 0; j--) common[i][j] = a[i] === b[j] ? common[i + 1][j + 1] + 1 : Math.max(common[i + 1][j], common[i][j + 1]);
  }
  const lines = [];
  for (let i = 0, j = 0; i < a.length || j < b.length; ) {
    const sign = a[i] === b[j] ? ' ' : j === b.length || (i < a.length && common[i + 1][j] >= common[i][j + 1]) ? '-' : '+';
    lines.push([sign, sign === '+' ? b[j] : a[i]]);
    if (sign !== '+') i++;
    if (sign !== '-') j++;
  }
  return lines;
}
