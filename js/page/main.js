import { $, h, verdict } from './dom.js';
import { watch } from './live.js';
import { clearLookup, lookUp, nextStep } from './lookup.js';
import { offer, startOwning } from './own.js';
import { findMirrors, gateway, openRegistry, pin, saved, signs, unpin } from './registry.js';
import { short, typedName } from './text.js';

/** `differs` is null while the mirror has not sent its genesis file. */
function showTrust({ verifier, pinned }, differs) {
  const served = pinned && !saved ? `Page from ${location.host} · your pinned genesis file` : `Page and genesis file from ${location.host}`;
  const whose = saved && signs ? `Your own copy · asking ${gateway.host}` : served;
  $('trusting').textContent = differs ? 'This mirror’s genesis file is not the one that you pinned' : `${whose} · ${short(verifier.id)}`;
  $('trusting').classList.toggle('bad', differs === true);
  $('genesis').textContent = pinned
    ? `Proofs are checked against the copy that ${saved ? 'is inside this file' : 'you pinned in this browser'}. ${differs === null ? '' : `The mirror’s copy ${differs ? 'is different' : 'is the same'}.`}`
    : `It lists the operators, so whoever supplies it chooses whom you believe. This copy came from ${location.host}: compare it with one that you had elsewhere.`;
  $('fingerprint').replaceChildren(h('dt', 'Id'), h('dd', h('code', verifier.id)));
  $('unpin').hidden = !pinned;
}

for (const element of document.querySelectorAll('.origin')) element.textContent = location.host;
document.body.classList.toggle('saved', saved !== null && signs);
$('copy-command').textContent = `ark page --gateway ${gateway.href.replace(/\/$/, '')} --out ark.html`;
$('pinning').hidden = saved !== null;
$(signs ? 'reads-only' : 'owner').remove();

// The second press of a double click lands on whatever the first has put there: the next row's button, or the one that agrees to a transfer.
function ignoreSecondPress(event) {
  if (event.detail < 2 || !event.target.closest('button, .button')) return;
  event.preventDefault();
  event.stopPropagation();
}
addEventListener('click', ignoreSecondPress, { capture: true });

$('pin').onchange = async ({ target }) => {
  try {
    pin(await Promise.all([...target.files].map((file) => file.text())));
    location.reload();
  } catch (error) {
    $('pin-problem').textContent = `Not pinned: ${error.message}.`;
  }
};

$('unpin').onclick = () => {
  unpin();
  location.reload();
};

/** An owner may have left a slow write for the Look up tab, where its outcome would be missed and an answer may be out of date. */
function showOutcome() {
  if (location.hash !== '#own') history.pushState(null, '', '#own');
  lookUpAddress();
}

const opening = openRegistry();

opening.then(
  (registry) => {
    showTrust(registry, null);
    registry.differs.then((differs) => showTrust(registry, differs));
    findMirrors(registry);
    watch(registry);
    if (signs) startOwning(registry, showOutcome);
  },
  (error) => {
    for (const id of ['result', 'outcome']) $(id)?.replaceChildren(verdict('warn', 'No genesis file', `${gateway.host} did not send one that can be used: ${error.message}.`));
  },
);

// The name is kept in the address, as #/example.ark, so that a lookup can be linked to.
async function lookUpAddress() {
  if (location.hash !== '#trust') document.body.classList.toggle('owning', location.hash === '#own');
  if (location.hash === '#own') clearLookup();
  if (!location.hash.startsWith('#/')) return;
  $('name').value = new URLSearchParams(`name=${location.hash.slice(2)}`).get('name');
  await lookUp(await opening, typedName($('name').value));
}

$('search').onsubmit = (event) => {
  event.preventDefault();
  const address = `#/${encodeURIComponent(typedName($('name').value))}`;
  if (address !== location.hash) history.pushState(null, '', address);
  lookUpAddress();
};

// Somebody who heeds the warning under the search field should not have to type the name again.
$('claim-instead').onclick = () => signs && offer($('name').value);

nextStep.addEventListener('own', ({ detail: { name, title } }) => {
  history.pushState(null, '', '#own');
  lookUpAddress();
  if (signs) offer(name, title);
});

addEventListener('hashchange', lookUpAddress);
lookUpAddress();
