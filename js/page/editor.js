// The editor of a name's records. It shows them either as a form or as zone text, and what is typed in one carries over to the other.

import { showUnserved } from './advice.js';
import { $, button, h } from './dom.js';
import { rowProblem } from './fields.js';
import { withSetup } from './setup.js';
import { sentence, visible } from './text.js';
import { EXAMPLES, toRows, toText } from './zone.js';

let domain;
let rows = null; // what the form holds, or null while the zone text is shown
let prefersText = false;
let advised = null; // {text, unserved}: what the mirror last said that DNS would leave out
const items = new WeakMap(); // the element of each record's row

export const editedText = () => (rows ? toText(rows, domain) : $('data').value);

const setupFields = () => [...$('setup').querySelectorAll('input')];

/** Returns what has been typed under “Set up a site and mail”, and is not among the records yet. */
export const typedSetup = () => setupFields().map(({ value }) => value.trim()).filter(Boolean);

/** `name` is the one under which the text's hosts lie. For a manager's text, that is the name which it manages. */
export function startEditing(name, text) {
  for (const field of setupFields()) field.value = '';
  $('setup-problem').textContent = '';
  [domain, advised] = [name, null];
  show(text);
}

/** Changes the name under which the hosts lie, and keeps what has been typed. */
export function setDomain(name) {
  if (name !== domain) advised = null;
  domain = name;
}

/**
 * Fills in the records of a setup that has been typed. It then says what is wrong beside each row that has been changed, and returns
 * whether all are sound. The focus goes to the first that is not.
 */
export function checkRows() {
  if (typedSetup().length > 0 && !setUp()) return false;
  const wrong = (rows ?? []).filter((row) => row.type).map(checkRow).filter(Boolean);
  wrong[0]?.focus();
  return wrong.length === 0;
}

/** Returns the field that is wrong, if there is one. A row that has not been touched must not keep an owner from changing another. */
function checkRow(row) {
  const isTouched = ['name', 'type', 'value'].some((field) => row[field] !== row.read?.[field]);
  const problem = isTouched && rowProblem(row);
  if (!problem) return null;
  noteRow(row, problem.words, problem.field);
  return items.get(row).querySelector(`.${problem.field}`);
}

function noteRow(row, words, field) {
  const item = items.get(row);
  item.querySelector('.problem').textContent = words;
  for (const input of item.querySelectorAll('input')) input.ariaInvalid = String(input.classList.contains(field));
}

/** Marks the records of some text that DNS would leave out, if that text is still the one being edited. */
export function markUnserved(name, text, unserved) {
  if (name !== domain) return;
  advised = { text, unserved };
  showAdvice();
}

function showAdvice() {
  const unserved = advised && advised.text.trimEnd() === editedText().trimEnd() ? advised.unserved : [];
  const lines = (rows ?? []).filter((row) => !row.type || row.name.trim() || row.value.trim());
  for (const { line, words } of unserved) if (lines[line]?.type) noteRow(lines[line], `Not served by DNS: ${words}`, 'value');
  $('unserved').replaceChildren(...unserved.filter(({ line }) => !lines[line]?.type).map(showUnserved));
}

function show(text) {
  const parsed = toRows(text, domain);
  rows = prefersText ? null : parsed;
  if (rows && !rows.some((row) => row.type)) rows.push(blankRow());
  $('data').value = text;
  $('rows').replaceChildren(...(rows ?? []).map(showRow));
  $('as-form').hidden = $('add-row').hidden = !rows;
  $('as-text').hidden = Boolean(rows);
  $('text-only').hidden = Boolean(parsed);
  $('switch-view').textContent = rows ? 'Edit as zone text' : 'Edit in a form';
  showAdvice();
}

const blankRow = () => ({ name: '', type: 'A', value: '' });

function showRow(row) {
  if (!row.type) return h('li.kept', h('code', visible(row.read.line)));
  const input = (selector, properties) => Object.assign(h(selector), { autocomplete: 'off', autocapitalize: 'off', spellcheck: false }, properties);
  const name = input('input.name', { ariaLabel: 'Name', value: row.name, placeholder: '@' });
  const value = input('input.value', { ariaLabel: 'Value', value: row.value });
  const types = [...new Set([...Object.keys(EXAMPLES), row.type])];
  const type = Object.assign(h('select.type', types.map((each) => h('option', each))), { ariaLabel: 'Type', value: row.type });
  const remove = button('button.remove', '✕', () => {
    rows.splice(rows.indexOf(row), 1);
    item.remove();
    $('add-row').focus();
  });
  remove.ariaLabel = remove.title = 'Remove this record';
  const ttl = row.read?.ttlAndClass.match(/\d\w*/);
  const aside = [ttl && `TTL ${ttl}`, row.read?.comment].filter(Boolean).join(' ');
  const item = h('li.record', name, type, value, remove, aside && h('small', visible(aside)), Object.assign(h('small.problem'), { role: 'status' }));
  items.set(row, item);

  const showExample = () => (value.placeholder = EXAMPLES[row.type] ?? '');
  item.oninput = () => {
    Object.assign(row, { name: name.value, type: type.value, value: value.value });
    noteRow(row, '');
    showExample();
  };
  showExample();
  return item;
}

$('add-row').onclick = () => {
  rows.push(blankRow());
  $('rows').append(showRow(rows.at(-1)));
  $('rows').lastChild.firstChild.focus();
};

/** Returns whether the answers could be used. */
function setUp() {
  try {
    startEditing(domain, withSetup(domain, editedText(), { site: $('setup-site').value, mail: $('setup-mail').value, sender: $('setup-sender').value }));
    $('setup').open = false;
    $('review-edit').focus();
    return true;
  } catch (error) {
    $('setup').open = true;
    $('setup-problem').textContent = sentence(error.message);
    $('setup-problem').scrollIntoView({ block: 'nearest' });
    return false;
  }
}

$('set-up').addEventListener('click', setUp);

// Enter would otherwise go straight to the review.
$('setup').onkeydown = (event) => {
  if (event.key !== 'Enter' || !event.target.matches('input')) return;
  event.preventDefault();
  setUp();
};

$('edit-form').oninput = () => $('unserved').replaceChildren();

$('switch-view').onclick = () => {
  prefersText = Boolean(rows);
  show(editedText());
};
