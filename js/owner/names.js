// Which names can be registered, and why the others cannot.
//
// A browser maps a typed name by UTS #46, which lets in emoji and other symbols. The operators apply IDNA2008 (RFC 5892), which does
// not. Without these rules a page would call such a name free, and its claim would then get no outcome.

import { toASCII, toUnicode } from 'punycode/punycode.es6.js';

import { canonical, labelOf } from '../src/record.js';
import { lacks } from './unicode.js';

const MAX_LABEL = 63;

// A character that this browser's Unicode tables lack is left to the operators, whose tables may be newer.
const LETTER_OR_DIGIT = /[-\p{Ll}\p{Lu}\p{Lo}\p{Lm}\p{Mn}\p{Mc}\p{Nd}\p{Cn}\u06fd\u06fe\u0f0b\u3007]/u;

/** The letters and marks that sections 2.4, 2.6 and 2.9 of the RFC exclude, as ranges of code points. */
const EXCLUDED = [
  [0x0640, 0x0640], [0x07fa, 0x07fa], [0x1100, 0x11ff], [0x20d0, 0x20ff], [0x302e, 0x302f], [0x3031, 0x3035], [0x303b, 0x303b],
  [0xa960, 0xa97f], [0xd7b0, 0xd7ff], [0x1d100, 0x1d24f],
];

/** @type {(before: string) => boolean} */
const followsHebrew = (before) => /\p{Script=Hebrew}$/u.test(before);

// Node's URL parser judges only the first joiner of a name, and by letters that are not next to it. So it is shown each with its neighbours alone.
/** @type {(before: string) => boolean} */
const followsVirama = (before) => /\p{M}$/u.test(before) && canonical(`a${[...before].at(-1)}\u200d`) !== null;

/** @type {(before: string, after: string) => boolean} */
function partsJoiningLetters(before, after) {
  const [left, right] = [before.match(/\p{L}\p{M}*$/u), after.match(/^\p{M}*[^\p{M}\p{Cf}]/u)];
  return Boolean(left && right && canonical(`${left}\u200c${right}`));
}

/**
 * The signs that may stand only in certain places (appendix A of the RFC).
 * @type {Record<string, (before: string, after: string) => boolean>}
 */
const IN_CONTEXT = {
  '\u00b7': (before, after) => before.endsWith('l') && after.startsWith('l'),
  '\u0375': (_, after) => /^\p{Script=Greek}/u.test(after),
  '\u05f3': followsHebrew,
  '\u05f4': followsHebrew,
  '\u200c': (before, after) => followsVirama(before) || partsJoiningLetters(before, after),
  '\u200d': followsVirama,
  '\u30fb': (before, after) => /[\p{Script=Hiragana}\p{Script=Katakana}\p{Script=Han}]/u.test(before + after),
};

const GENERAL_RULE = 'use letters, digits and inner hyphens, as in example.ark';

/**
 * Says why what a person has typed cannot be registered, or returns '' if it can. The text has no capital and no full stop.
 * @param {string} typed
 * @param {string} [unicode] the version of Unicode in the roster's rules, without which newer letters are let through
 * @returns {string}
 */
export function nameProblem(typed, unicode) {
  const name = canonical(typed);
  if (!name) return spellingProblem(labelOf(typed));
  try {
    const label = toUnicode(name).replace(/\.ark$/, '');
    const isTooNew = [...label].some((letter) => lacks(unicode, letter));
    return letterProblem(label) || (isTooNew ? `it has a character that is not in Unicode ${unicode}, which the registry uses` : '');
  } catch {
    return 'what follows “xn--” is not the code of an international name';
  }
}

/** @type {(character: string) => string} */
const spelled = (character) => (/\s/.test(character) ? 'a space' : /\p{C}/u.test(character) ? 'an invisible character' : `“${character}”`);

/** @type {(label: string) => string} */
function letterProblem(label) {
  const letters = [...label];
  const bad = letters.find((letter, i) => {
    const point = letter.codePointAt(0) ?? 0;
    if (letter in IN_CONTEXT) return !IN_CONTEXT[letter](letters.slice(0, i).join(''), letters.slice(i + 1).join(''));
    return !LETTER_OR_DIGIT.test(letter) || EXCLUDED.some(([first, last]) => first <= point && point <= last);
  });
  if (bad) return `${spelled(bad)} cannot stand ${bad in IN_CONTEXT ? 'there' : 'in a name'}: ${GENERAL_RULE}`;
  if (/^\p{M}|^[\u0660-\u0669]/u.test(label)) return 'a name cannot begin with an accent or an Arabic-Indic digit';
  if (/[\u0660-\u0669]/.test(label) && /[\u06f0-\u06f9]/.test(label)) return 'a name cannot mix the two kinds of Arabic-Indic digits';
  return directionProblem(label) || hyphenProblem(label);
}

// JavaScript cannot ask for a character's direction, but Unicode keeps these blocks for the scripts that run from right to left.
const RIGHT_TO_LEFT = /[\u0590-\u06ef\u06fa-\u08ff\ufe73\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u;
const NEUTRAL = /[-\u02b9\u02ba\u02c6-\u02cf\u02ec\u2e2f\ua717-\ua71f\ua788\p{Cf}\p{Cn}]/u;
const EUROPEAN_DIGIT = /[0-9\u06f0-\u06f9]/;
const ARABIC_DIGIT = /[\u0660-\u0669\u{10d30}-\u{10d49}]/u;

/**
 * Applies RFC 5893, which Node's URL parser does only in part.
 * @type {(label: string) => string}
 */
function directionProblem(label) {
  const letters = [...label.replace(/\p{Mn}/gu, '')];
  if (!letters.some((letter) => RIGHT_TO_LEFT.test(letter))) return '';
  if (!letters.every((letter) => RIGHT_TO_LEFT.test(letter) || EUROPEAN_DIGIT.test(letter) || NEUTRAL.test(letter))) return 'a name cannot mix letters that run in opposite directions';
  if (!RIGHT_TO_LEFT.test(letters[0]) || ARABIC_DIGIT.test(letters[0])) return 'a name that runs from right to left must begin with a letter';
  if (NEUTRAL.test(letters.at(-1) ?? '') && !/[-\p{Cn}]$/u.test(label)) return 'a name that runs from right to left must end with a letter or a digit';
  return EUROPEAN_DIGIT.test(label) && ARABIC_DIGIT.test(label) ? 'a name cannot mix Arabic-Indic digits with others' : '';
}

/** @type {(label: string) => string} */
function hyphenProblem(label) {
  if (/^-|-$/.test(label)) return 'a name cannot begin or end with a hyphen';
  // The operators count the places in bytes of UTF-8.
  const [third, fourth] = new TextEncoder().encode(label).subarray(2);
  return String.fromCharCode(third, fourth) === '--' ? 'a name cannot have hyphens in both its third and fourth places, which mark the code of an international name' : '';
}

/**
 * Finds the cause for a label that has no canonical form.
 * @type {(label: string) => string}
 */
function spellingProblem(label) {
  const stray = label.match(/[^-.\p{L}\p{M}\p{N}\p{C}]/u)?.[0];
  if (label === '') return 'type a name, such as example.ark';
  if (stray) return `${spelled(stray)} cannot stand in a name: ${GENERAL_RULE}`;
  if (label.includes('.')) return 'a name has one part before .ark, as example.ark has; hosts such as www are among its records';
  if (label.includes('\u1e9e')) return 'write “ß” or “ss” in place of “ẞ”, which may mean either';
  if (/^xn--/i.test(label) && label.length <= MAX_LABEL) return 'what follows “xn--” is not the code of an international name';
  const { length } = toASCII(label.toLowerCase());
  if (length > MAX_LABEL) return `a name has at most ${MAX_LABEL} characters before .ark, and this ${length === label.length ? 'has' : 'is stored as'} ${length}`;
  return hyphenProblem(label) || `these characters do not make a valid international name: ${GENERAL_RULE}`;
}
