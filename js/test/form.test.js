// An edit in the form changes only what was edited, and a pasted text is saved as it is meant.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { isRespelling } from '../page/advice.js';
import { rowProblem } from '../page/fields.js';
import { toRows, toText } from '../page/zone.js';

/** @type {(text: string, old: string, typed: string) => string} */
function edited(text, old, typed) {
  const [row] = /** @type {{value: string}[]} */ (toRows(text));
  return toText([{ ...row, value: row.value.replace(old, typed) }], 'shop.ark').trimEnd();
}

test('a relative target stays relative', () => {
  assert.equal(edited('@ MX 10 mx1.mail', '10', '20'), '@ MX 20 mx1.mail');
  assert.equal(edited('@ MX 10 mx1.mail', 'mx1', 'mx2'), '@ MX 10 mx2.mail');
  assert.equal(edited('@ MX 10 mx1.mail', 'mail', 'example.net'), '@ MX 10 mx1.example.net.');
  const rows = [{ name: 'www', type: 'CNAME', value: 'web.eu' }, { name: 'web.eu', type: 'A', value: '192.0.2.1' }];
  assert.equal(toText(rows, 'shop.ark'), 'www CNAME web.eu\nweb.eu A 192.0.2.1\n');
});

test('a target under a wildcard or a delegation gets no final dot', () => {
  for (const [saved, wanted] of [['*.users A 192.0.2.1\n', 'bob.users'], ['users NS ns.example.\n', 'bob.users'], ['* A 192.0.2.1\n', 'bob.users.']]) {
    assert.equal(toText([...(toRows(saved) ?? []), { name: 'me', type: 'CNAME', value: 'bob.users' }], 'shop.ark'), `${saved}me CNAME ${wanted}\n`);
  }
});

test('the strings of a text stay as they are', () => {
  for (const [saved, wanted] of [
    ['txtvers=1 path=/a', '"txtvers=2" "path=/a"'],
    ['( "txtvers=1" "path=/a" )', '"txtvers=2" "path=/a"'],
    ['v=1 "b c"', '"v=2" "b c"'],
    ['v=1\\059', '"v=2\\059"'],
    ['"“1”"', '"“2”"'],
    ['"(1) a"', '"(2) a"'],
    ['" 1"', '" 2"'],
  ]) {
    assert.equal(edited(`@ TXT ${saved}`, '1', '2'), `@ TXT ${wanted}`);
  }
});

test('the rest of a set keeps its TTL when the first row is removed', () => {
  assert.equal(toText(toRows('www 30 A 192.0.2.1\nwww A 192.0.2.2\nwww A 192.0.2.3\n')?.slice(1), 'shop.ark'), 'www 30 A 192.0.2.2\nwww A 192.0.2.3\n');
});

test('a DKIM key is saved as it is meant, or explained', () => {
  for (const [value, wanted] of [
    ['( "v=DKIM1; k=rsa; " \t"p=MIGf" )  ; ----- DKIM key mail', '( "v=DKIM1; k=rsa; " \t"p=MIGf" )  ; ----- DKIM key mail'],
    ['v=DKIM1\\; p=MIGf', '"v=DKIM1; p=MIGf"'],
    ['“v=DKIM1; ” “p=MIGf”', '"v=DKIM1; " "p=MIGf"'],
    ["'v=DKIM1; p=MIGf'", '"v=DKIM1; p=MIGf"'],
  ]) {
    const row = { name: 'k', type: 'TXT', value };
    assert.deepEqual([rowProblem(row), toText([row], 'shop.ark')], [null, `k TXT ${wanted}\n`]);
  }
  for (const value of ['mail._domainkey IN TXT ( "v=DKIM1; p=MIGf" )', '(v=DKIM1; p=MIGf)', 'v=DKIM1; " "p=MIGf', '"v=DKIM1; " "p=MIGf" )']) {
    assert.equal(rowProblem({ name: 'k', type: 'TXT', value })?.field, 'value', value);
  }
});

test('a mirror may not respell what is saved, or add a dot that the form would not', () => {
  const before = '@ MX 10 mx1.email\na TXT one two\n';
  for (const [typed, mended] of [
    ['@ MX 20 mx1.email', '@ MX 20 mx1.email.'],
    ['b TXT one two', 'b TXT "one two"'],
    ['www CNAME web', 'www CNAME web.'],
    ['www.eu A 192.0.2.1', 'www.eu. A 192.0.2.1'],
    ['www CNAME web.eu\nweb.eu A 192.0.2.1', 'www CNAME web.eu.\nweb.eu A 192.0.2.1'],
    ['@ TXT example.net', '@ TXT example.net.'],
  ]) {
    assert.ok(!isRespelling(before, typed, mended), mended);
  }
});

test('the rest of a set keeps a TTL that its first row had from $TTL, or by default', () => {
  for (const [saved, wanted] of [
    ['$TTL 60\nwww A 192.0.2.1\n$TTL 1h\nwww A 192.0.2.2\n', '$TTL 60\n$TTL 1h\nwww 60 A 192.0.2.2\n'],
    ['www A 192.0.2.1\n$ttl 60 ; short\nwww A 192.0.2.2\n', '$ttl 60 ; short\nwww 300 A 192.0.2.2\n'],
    ['$TTL 60\nwww A 192.0.2.1\nwww A 192.0.2.2\n', '$TTL 60\nwww A 192.0.2.2\n'],
    ['www.shop.ark 30 A 192.0.2.1\nwww A 192.0.2.2\n', 'www A 192.0.2.2\n'],
    ['$TTL (60)\nwww A 192.0.2.1\n$TTL 1h\nwww A 192.0.2.2\n', '$TTL (60)\n$TTL 1h\nwww 60 A 192.0.2.2\n'],
    ['www.shop.ark. 30 A 192.0.2.1\nwww A 192.0.2.2\n', 'www 30 A 192.0.2.2\n'],
  ]) {
    assert.equal(toText(toRows(saved, 'shop.ark')?.filter(({ read }) => !read.line.endsWith('.1')), 'shop.ark'), wanted);
  }
});
