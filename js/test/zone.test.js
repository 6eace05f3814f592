import assert from 'node:assert/strict';
import { test } from 'node:test';

import { toRows, toText } from '../page/zone.js';

const ZONE = `; write to hostmaster@example.org
$TTL 60
@          A      192.0.2.1
           MX     10 mail.inner

mail 30 IN aaaa   2001:db8::25 ; the old machine\r
@          TXT    "v=DMARC1; p=none (for now"
@          TXT    "one" "two"
x          TYPE4000 \\# 2 beef
?
`;

const records = (rows) => rows.filter((row) => row.type);

function edited(change) {
  const rows = toRows(ZONE);
  change(records(rows), rows);
  return toText(rows, 'shop.ark');
}

test('the form shows each record, and writes back what it read', () => {
  assert.deepEqual(records(toRows(ZONE)).map(({ name, type, value }) => [name, type, value]), [
    ['@', 'A', '192.0.2.1'],
    ['@', 'MX', '10 mail.inner'],
    ['mail', 'AAAA', '2001:db8::25'],
    ['@', 'TXT', 'v=DMARC1; p=none (for now'],
    ['@', 'TXT', '"one" "two"'],
    ['x', 'TYPE4000', '\\# 2 beef'],
  ]);
  assert.equal(edited(() => {}), ZONE);
  assert.equal(toText(toRows(''), 'shop.ark'), '');
});

test('an edit keeps the TTL and the comment of its line, and all the other lines', () => {
  assert.equal(edited((rows) => (rows[2].value = '::1')), ZONE.replace(/mail 30.*\r/, 'mail 30 IN AAAA ::1 ; the old machine'));
});

test('a record without a name of its own stays where it is when the one before it moves', () => {
  assert.match(edited((rows) => (rows[0].name = 'www')), /^www A 192.0.2.1\n@ MX 10 mail.inner\n/m);
  assert.equal(toText(toRows('a A 192.0.2.1\nb A 192.0.2.2\n TXT x\n').toSpliced(1, 1), 'shop.ark'), 'a A 192.0.2.1\nb TXT x\n');
});

test('what is typed means what it would in a DNS provider’s form', () => {
  for (const [name, type, value, line] of [
    ['', 'A', ' 192.0.2.1 ', '@ A 192.0.2.1\n'],
    ['Shop.ark', 'MX', '10 mail.example.net', '@ MX 10 mail.example.net.\n'],
    ['www.shop.ark.', 'CNAME', '@', 'www CNAME @\n'],
    ['myshop.ark', 'CNAME', 'mail', 'myshop.ark CNAME mail\n'],
    ['a', 'CNAME', 'example.net.', 'a CNAME example.net.\n'],
    ['a', 'CNAME', '192.0.2.1', 'a CNAME 192.0.2.1\n'],
    ['a', 'TXT', 'k=v; say "hi" \\', 'a TXT "k=v; say \\"hi\\" \\\\"\n'],
    ['a', 'TXT', '"one" "two"', 'a TXT "one" "two"\n'],
    ['a', 'TXT', 'é'.repeat(130), `a TXT "${'é'.repeat(127)}" "ééé"\n`],
    ['a', 'CNAME', 'example.net ; see example.org', 'a CNAME example.net. ; see example.org\n'],
    ['_sip._tcp.Bücher', 'SRV', '1 1 5060 sip.café.example', '_sip._tcp.xn--bcher-kva SRV 1 1 5060 sip.xn--caf-dma.example.\n'],
    ['*.例え。ｓｈｏｐ。ark', 'CNAME', 'пример.рф', '*.xn--r8jz45g CNAME xn--e1afmkfd.xn--p1ai.\n'],
    ['a', 'TXT', 'café.ark', 'a TXT "café.ark"\n'],
    ['', 'A', '', ''],
  ]) {
    assert.equal(toText([{ name, type, value }], 'shop.ark'), line);
  }
});

test('text whose lines depend on each other is not put in a form', () => {
  assert.equal(toRows('$origin sub\nwww A 192.0.2.1\n'), null);
  assert.equal(toRows('@ TXT ( "a"\n b A 192.0.2.1 )\n'), null);
});
