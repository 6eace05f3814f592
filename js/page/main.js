import { $, h, verdict } from './dom.js';
import { watch } from './live.js';
import { lookUp } from './lookup.js';
import { startOwning } from './own.js';
import { gateway, openRegistry, pin, saved, unpin } from './registry.js';
import { short } from './text.js';

function showTrust({ verifier, pinned, differs }) {
  const served = pinned ? `Page from ${location.host} · your pinned genesis file` : `Page and genesis file from ${location.host}`;
  const whose = saved ? `Your own copy · asking ${gateway.host}` : served;
  $('trusting').textContent = differs ? 'This mirror’s genesis file is not the one that you pinned' : `${whose} · ${short(verifier.id)}`;
  $('trusting').classList.toggle('bad', differs);
  $('genesis').textContent = pinned
    ? `Proofs are checked against the copy that ${saved ? 'is inside this file' : 'you pinned in this browser'}. The mirror’s copy ${differs ? 'is different' : 'is the same'}.`
    : `It lists the operators, so whoever supplies it chooses whom you believe. This copy came from ${location.host}: compare it with one that you had elsewhere.`;
  $('fingerprint').replaceChildren(h('dt', 'Id'), h('dd', h('code', verifier.id)));
  $('unpin').hidden = !pinned;
}

for (const element of document.querySelectorAll('.origin')) element.textContent = location.host;
document.body.classList.toggle('saved', saved !== null);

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

const opening = openRegistry();

opening.then(
  (registry) => {
    showTrust(registry);
    watch(registry);
    startOwning(registry);
  },
  (error) => {
    for (const id of ['result', 'outcome']) $(id).replaceChildren(verdict('warn', 'No genesis file', `${gateway.host} did not send one that can be used: ${error.message}.`));
  },
);

// The name is kept in the address, as #/example.ark, so that a lookup can be linked to.
async function lookUpAddress() {
  if (location.hash !== '#trust') document.body.classList.toggle('owning', location.hash === '#own');
  if (!location.hash.startsWith('#/')) return;
  $('name').value = new URLSearchParams(`name=${location.hash.slice(2)}`).get('name');
  await lookUp(await opening, $('name').value);
}

$('search').onsubmit = (event) => {
  event.preventDefault();
  const address = `#/${encodeURIComponent($('name').value.trim())}`;
  if (address !== location.hash) history.pushState(null, '', address);
  lookUpAddress();
};

// Somebody who heeds the warning under the search field should not have to type the name again.
$('claim-instead').onclick = () => {
  $('wanted').value = $('name').value;
  $('wanted').dispatchEvent(new Event('input'));
};

addEventListener('hashchange', lookUpAddress);
lookUpAddress();
