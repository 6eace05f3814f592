import assert from 'node:assert/strict';
import test from 'node:test';

import { withSetup } from '../page/setup.js';

const setUp = (text, answers) => withSetup('shop.ark', text, { site: '', mail: '', sender: '', ...answers });

test('a site is set up from addresses or from a server’s name, however they are typed', () => {
  assert.equal(setUp('', { site: ' 192.0.2.1, 2001:db8::1' }), '@ A 192.0.2.1\n@ AAAA 2001:db8::1\nwww CNAME @\n');
  assert.equal(setUp('', { site: 'http://192.0.2.1/' }), '@ A 192.0.2.1\nwww CNAME @\n');
  assert.equal(setUp('', { site: 'https://pages.example.net/' }), 'www CNAME pages.example.net.\n');
});

test('only the records that did the same job are replaced', () => {
  const before = '; mine\nshop.ark. AAAA 2001:db8::9\nwww.shop.ark. A 192.0.2.9\nblog A 192.0.2.7\n@ TXT "proof=1"\n@ TXT "v=spf1 a -all"\n@ MX 5 old.example.net.\n';
  const kept = '; mine\nblog A 192.0.2.7\n@ TXT "proof=1"\n';
  const added = '@ A 192.0.2.1\nwww CNAME @\n@ MX 10 a.example.net.\n@ MX 20 b.example.net.\n';
  const answers = { site: '192.0.2.1', mail: 'a.example.net b.example.net.' };
  assert.equal(setUp(before, answers), `${kept}@ TXT "v=spf1 a -all"\n${added}`);
  assert.equal(setUp(before, { ...answers, sender: 'include:_spf.example.net' }), `${kept}${added}@ TXT "v=spf1 mx include:_spf.example.net ~all"\n`);
});

test('mail gets an SPF record if the name has none', () => {
  assert.equal(setUp('', { mail: 'mx.example.net' }), '@ MX 10 mx.example.net.\n@ TXT "v=spf1 mx ~all"\n');
});

test('mail servers keep the priorities that a provider prints', () => {
  assert.match(setUp('', { mail: '20 b.example.net, 5 a.example.net' }), /^@ MX 20 b.example.net.\n@ MX 5 a.example.net.\n/);
});

test('an answer that cannot be used is named', () => {
  for (const [answers, complaint] of [
    [{}, /at least one/],
    [{ site: '192.0.2.300' }, /192.0.2.300/],
    [{ site: 'https://example.net/alice' }, /not a server’s name/],
    [{ site: '192.0.2.1 example.net' }, /or else/],
    [{ site: 'https://www.Shop.ark/' }, /site that you are setting up/],
    [{ site: 'shop.ark' }, /site that you are setting up/],
    [{ mail: 'alice@example.net' }, /not a server’s name/],
    [{ mail: '192.0.2.25' }, /not a server’s name/],
  ]) assert.throws(() => setUp('', answers), complaint);
  assert.throws(() => setUp('$ORIGIN x\n', { site: '192.0.2.1' }), /zone text/);
});

test('a site that moves to a server’s name leaves its old addresses', () => {
  const before = '@ A 192.0.2.1\n@ AAAA 2001:db8::1\nwww CNAME @\n@ TXT "proof=1"\n';
  assert.equal(setUp(before, { site: 'pages.example.net' }), '@ TXT "proof=1"\nwww CNAME pages.example.net.\n');
  assert.throws(() => setUp(`${before}@ MX 10 shop.ark.\n`, { site: 'pages.example.net' }), /“@ MX 10 shop.ark.” needs/);
});

test('a provider’s whole SPF record is taken as it is', () => {
  const record = 'v=spf1 ip4:192.0.2.0/24 include:_spf.example.net -all';
  for (const sender of [record, `"${record}"`, `@ TXT “${record}”`]) assert.equal(setUp('@ TXT "v=spf1 a -all"\n', { sender }), `@ TXT "${record}"\n`);
});
