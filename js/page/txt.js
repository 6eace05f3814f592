// The value of a TXT record in the form. It is one plain text, unless it begins with a quote: then it is strings, as in a zone file.

const MAX_STRING_BYTES = 255;

/** Programs that make DKIM keys put the strings in parentheses. */
const AS_IN_A_ZONE = /^(\(\s*)?"/;
const STRING = /"(?:[^"\\]|\\.)*"?|(?:[^\s"()\\]|\\.?)+/g;

/**
 * Turns the quotes around each string into plain ones, if a word processor has curled them or a shell's were used.
 * @type {(value: string) => string}
 */
function straightened(value) {
  if (/^(\(\s*)?([“”„][^“”„"]*[“”"]\s*)+(\)\s*(;.*)?)?$/.test(value)) return value.replace(/[“”„]/g, '"');
  return value.replace(/^['‘]([^'‘’"\\]*)['’]$/, '$1');
}

/**
 * Returns the zone text for what is typed in the field. In plain text, `\;` is how dig and some providers print a semicolon.
 * @type {(typed: string) => string}
 */
export function writtenText(typed) {
  const value = straightened(typed);
  return value === '' || AS_IN_A_ZONE.test(value) ? value : quoted(value.replaceAll('\\;', ';'));
}

/**
 * Returns what the field shows for a record's zone text. Several strings are each shown in quotes, or an edit would join them into one.
 * @type {(written: string) => string}
 */
export function shownText(written) {
  const strings = (written.match(STRING) ?? []).map((string) => (string.startsWith('"') ? string : `"${string}"`)).join(' ');
  const plain = strings.slice(1, -1);
  return !plain.includes('\\') && writtenText(plain.trim()) === strings && !textProblem(plain) ? plain : strings;
}

/**
 * Says why what is typed in the field would not be saved as it is meant, or returns ''.
 * @type {(typed: string) => string}
 */
export function textProblem(typed) {
  const value = straightened(typed);
  if (AS_IN_A_ZONE.test(value)) {
    const [outside] = value.replace(/"(?:[^"\\]|\\.)*"|\\./g, '').split(';');
    if (outside.includes('"')) return 'A quote is not closed.';
    return outside.split('(').length === outside.split(')').length ? '' : 'A parenthesis lacks its partner.';
  }
  if (/^(\S+\s+){0,3}TXT\s+[("“]/.test(value)) return 'That is a whole record. Put its host in the first field, and only what follows TXT here.';
  const isBrokenKey = /\bv=DKIM1|\bp=[A-Za-z0-9+/]{40}/.test(value) && /["“”]|\\(?!;)|^\(|\)$/.test(value);
  return isBrokenKey ? 'A DKIM key has no quotes, parentheses or backslashes of its own. Take them out, or paste all that follows TXT.' : '';
}

/**
 * A long text, such as a DKIM key, has to be written as several strings, which its readers join again.
 * @type {(text: string) => string}
 */
function quoted(text) {
  const strings = [''];
  for (const character of text) {
    if (new TextEncoder().encode(strings.at(-1) + character).length > MAX_STRING_BYTES) strings.push('');
    strings[strings.length - 1] += character;
  }
  return strings.map((string) => `"${string.replace(/["\\]/g, '\\$&')}"`).join(' ');
}
