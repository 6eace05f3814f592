// The editor of a name's records. It shows them either as a form or as zone text, and what is typed in one carries over to the other.

import { $, button, h } from './dom.js';
import { visible } from './text.js';
import { EXAMPLES, HOST, toRows, toText } from './zone.js';

let domain;
let rows = null; // what the form holds, or null while the zone text is shown
let prefersText = false;

export const editedText = () => (rows ? toText(rows, domain) : $('data').value);

export function startEditing(name, text) {
  domain = name;
  show(text);
}

function show(text) {
  const parsed = toRows(text);
  rows = prefersText ? null : parsed;
  if (rows && !rows.some((row) => row.type)) rows.push(blankRow());
  $('data').value = text;
  $('rows').replaceChildren(...(rows ?? []).map(showRow));
  $('as-form').hidden = $('add-row').hidden = !rows;
  $('as-text').hidden = Boolean(rows);
  $('text-only').hidden = Boolean(parsed);
  $('switch-view').textContent = rows ? 'Edit as zone text' : 'Edit in a form';
}

const blankRow = () => ({ name: '', type: 'A', value: '' });

function showRow(row) {
  if (!row.type) return h('li.kept', h('code', visible(row.read.line)));
  const input = (selector, properties) => Object.assign(h(selector), { autocomplete: 'off', autocapitalize: 'off', spellcheck: false }, properties);
  const name = input('input.name', { ariaLabel: 'Name', value: row.name, placeholder: '@', pattern: ` *${HOST} *`, title: 'One name, such as www, or @' });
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
  const item = h('li.record', name, type, value, remove, aside && h('small', visible(aside)));

  function advise() {
    value.placeholder = EXAMPLES[row.type] ?? '';
    value.required = row.name.trim() !== '';
  }
  item.oninput = () => {
    Object.assign(row, { name: name.value, type: type.value, value: value.value });
    advise();
  };
  advise();
  return item;
}

$('add-row').onclick = () => {
  rows.push(blankRow());
  $('rows').append(showRow(rows.at(-1)));
  $('rows').lastChild.firstChild.focus();
};

$('switch-view').onclick = () => {
  prefersText = Boolean(rows);
  show(editedText());
};
