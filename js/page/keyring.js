// The owner's keys. They are kept in this tab's memory alone, and get there only from a file: a key that has just been made
// cannot sign until the owner has shown, by opening it, that it is saved and that they know its passphrase.

import { checksummed, isEncrypted, newKeyFile, readKeyFile } from '../owner/index.js';
import { isCheckable } from '../owner/keys.js';
import { ask } from './dialog.js';
import { $, button, download, h, mark, verdict } from './dom.js';
import { visible } from './text.js';

const UNCHECKED = 'This file has no “Public key:” line, so a changed character in it would open another key. Compare the public key above with your .pub file, or with the owner of a name of yours, before you use it.';

export const keys = [];

/** Sends the event `change` when a key has been opened. */
export const keyring = new EventTarget();

let chosen = null; // the key that the owner has chosen for new names

export const keyForClaims = () => chosen ?? keys[0];

let made = null; // {publicKey, notice} for a key that has been made, and that has not been opened yet

let makesSpare = false;
let sparesMade = 0;

const say = (...what) => $('key-status').replaceChildren(verdict(...what), made?.notice ?? '');

/** Stretching a passphrase stops the page for seconds, so it says so first. */
function announceWait() {
  say('idle', 'Working', 'A passphrase takes a few seconds.');
  return new Promise((wake) => setTimeout(wake, 50));
}

// A second press would download a second key, and without the passphrase. An owner could then keep one file and claim with the other.
$('make-key').onclick = async () => {
  const passphrase = $('passphrase').value;
  $('make-key').disabled = true;
  if (passphrase) await announceWait();
  const { publicKey, text } = await newKeyFile(passphrase);
  $('passphrase').value = '';
  const file = `${makesSpare ? `spare-${++sparesMade}-` : ''}${checksummed(publicKey).slice(0, 12)}.key`;
  const protection = passphrase ? 'It is locked with your passphrase.' : 'It has no passphrase, so whoever has the file has its names.';
  const next = `Put ${file} somewhere safe, and make a copy. ${protection} Then ${passphrase ? 'type its passphrase again and ' : ''}open it here, to show that it is saved.`;
  const link = download('Save it again', file, text);
  const notice = verdict('warn', 'Save it first', next, h('p.actions', link, button('button', 'Start again', () => startAgain(file))));
  made = { publicKey, notice };
  $('key-status').replaceChildren(notice);
  link.click();
  $('open-key').focus();
};

// The file may have been used in another tab or by the command line, and nothing can prove that a key holds no name.
async function startAgain(file) {
  const advice = `Do not take ${file} for the new key. Keep it if it has been used or its public key given out, since a name is lost with its key.`;
  if (!(await ask('Make a different key?', [h('p', advice)], 'Start again', 'warn'))) return;
  forgetMade();
  $('key-status').replaceChildren();
  $('passphrase').focus();
}

function forgetMade() {
  made = null;
  $('make-key').disabled = false;
}

$('open-key').onchange = async ({ target }) => {
  if (target.files.length === 0) return;
  try {
    const text = await target.files[0].text();
    const passphrase = $('passphrase').value;
    if (isEncrypted(text) && !passphrase) throw new Error('type the key’s passphrase first, and then open it again');
    if (isEncrypted(text)) await announceWait();
    const key = await readKeyFile(text, passphrase);
    const isChecked = checkFileName(target.files[0].name, key) || isCheckable(text);
    if (!keys.some((held) => held.publicKey === key.publicKey)) keys.push({ ...key, label: visible(target.files[0].name) });
    $('passphrase').value = '';
    if (made?.publicKey === key.publicKey) forgetMade();
    show();
    if (!isChecked) $('key-status').append(h('p.note.warn', UNCHECKED));
  } catch (error) {
    say('bad', 'Not opened', `The file was not used: ${error.message}.`);
  }
  target.value = ''; // so that the same file can be chosen again
};

/** Some key files have no line to check them by. One that this page has made is named after its key. Returns whether this one is. */
function checkFileName(name, { publicKey }) {
  const [, start = ''] = name.match(/^(?:spare-\d+-)?(ark1[a-z2-7]{8})\.key$/) ?? [];
  if (checksummed(publicKey).startsWith(start)) return start !== '';
  throw new Error('it is named after another key than it holds, so it is probably damaged. If only its name is wrong, rename it');
}

function askForAnother(isSpare) {
  makesSpare = isSpare;
  $('key-help').hidden = false;
  $('key-status').replaceChildren(made?.notice ?? '');
  $('open-key').focus();
}

$('add-spare').onclick = () => askForAnother(true);
$('add-key').onclick = () => askForAnother(false);

function showKey(key) {
  if (keys.length === 1) return h('li.good', mark('good'), h('code', checksummed(key.publicKey)));
  const choice = Object.assign(h('input'), { type: 'radio', name: 'claimant', checked: key === keyForClaims(), onchange: () => (chosen = key) });
  return h('li', h('label.choice', choice, h('span', h('b', key.label), ' ', h('code', checksummed(key.publicKey)))));
}

function show() {
  const another = button('button', 'Use another key too', () => askForAnother(false));
  $('keys').replaceChildren(...keys.map(showKey));
  $('key-help').hidden = !made;
  const about = keys.length > 1 ? 'These can sign together. New names go to the one that you choose.' : 'That is your public key, which you can give to anyone.';
  $('key-status').replaceChildren(h('p', about), made?.notice ?? h('p.actions', another));
  keyring.dispatchEvent(new Event('change'));
}
