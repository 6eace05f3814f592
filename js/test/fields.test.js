import assert from 'node:assert/strict';
import { test } from 'node:test';

import { rowProblem } from '../page/fields.js';
import { EXAMPLES } from '../page/zone.js';

test('the form finds no fault with a lawful record', () => {
  const lawful = [
    ['A', '0.0.0.0'], ['A', '255.255.255.255 ; all'], ['A', '\\# 4 c0000201'], ['AAAA', '::ffff:192.0.2.1'], ['MX', '0 .'], ['MX', '( 10 mail )'], ['CNAME', '@'],
    ['CNAME', 's1._domainkey.example.net.'], ['CNAME', 'a\\ b.example.net'], ['NS', 'ns.café.ark'], ['TXT', 'say "hi'], ['TXT', '"a\\"" "b"'],
    ['CAA', '128 issue "ca.example; policy=ev"'], ['SSHFP', 'anything'],
  ];
  for (const [type, value] of [...Object.entries(EXAMPLES), ...lawful]) {
    for (const name of ['', '@', '*.www', '_dmarc', 'blog.café.ark.']) assert.equal(rowProblem({ name, type, value }), null, `${name} ${type} ${value}`);
  }
  assert.equal(rowProblem({ name: ' ', type: 'A', value: '' }), null);
});

test('the form says which field is wrong, and what belongs there', () => {
  for (const [name, type, value, field, words] of [
    ['www', 'A', '', 'value', /needs a value/],
    ['', 'A', '192.0.2', 'value', /four numbers/],
    ['', 'A', '192.0.2.01', 'value', /four numbers/],
    ['', 'A', '192.0.2.1 192.0.2.2', 'value', /four numbers/],
    ['', 'A', '2001:db8::1', 'value', /choose the type AAAA/],
    ['', 'AAAA', '192.0.2.1', 'value', /choose the type A\./],
    ['', 'AAAA', '2001:db8:::1', 'value', /IPv6/],
    ['www', 'CNAME', 'https://example.net/', 'value', /web address/],
    ['www', 'CNAME', 'a..b', 'value', /one host/],
    ['', 'MX', 'mail.example.net', 'value', /a priority/],
    ['', 'MX', '70000 mail', 'value', /a priority/],
    ['', 'MX', '10 192.0.2.1', 'value', /name of a mail server/],
    ['', 'SRV', '10 5 sip', 'value', /a port/],
    ['', 'CAA', 'letsencrypt.org', 'value', /a tag/],
    ['', 'TXT', '"open', 'value', /not closed/],
    ['my host', 'A', '192.0.2.1', 'name', /one host/],
    ['a'.repeat(64), 'A', '192.0.2.1', 'name', /63/],
  ]) {
    const problem = rowProblem({ name, type, value });
    assert.equal(problem?.field, field, value);
    assert.match(problem.words, words);
  }
});
