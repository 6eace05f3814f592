import assert from 'node:assert/strict';
import { test } from 'node:test';

import { isRespelling, withoutFlags } from '../page/advice.js';

test('a mirror may respell a new line', () => {
  for (const [typed, mended] of [
    ['www CNAME example.net', 'www CNAME example.net.\n'],
    [' blog.café.ark A\u00a0192.0.2.1\u200b', 'blog.xn--caf-dma.ark. A 192.0.2.1'],
    ['@ TXT v=DMARC1; p=none', '@ TXT "v=DMARC1; p=none"'],
    ['@ TXT “a b”', '@ TXT "a b"'],
    ['@ TXT "abcd"', '@ TXT "ab" "cd"'],
  ]) {
    assert.ok(isRespelling('', typed, mended), mended);
  }
});

test('a mirror may change nothing else', () => {
  for (const [typed, mended] of [
    ['@ A 192.0.2.1', '@ A 192.0.2.7'],
    ['@ A 192.0.2.1', '@ A 192.0.2.1\n@ NS thief.example.'],
    ['a A 192.0.2.1\nb A 192.0.2.2', 'a A 192.0.2.1'],
    ['a A 192.0.2.1', '; a A 192.0.2.1'],
    ['www CNAME example.net.', 'www CNAME example.net'],
    ['www CNAME example.net.', 'www CNAME ex\u0430mple.net.'],
    ['www CNAME a097.net.', 'www CNAME a\\097.net.'],
    ['300 A 192.0.2.1', ' 300 A 192.0.2.1'],
    ['@ TXT "v=DMARC1; p=reject"', '@ TXT "v=DMARC1"; p=reject'],
    ['old CNAME example.net', 'old CNAME example.net.'],
  ]) {
    assert.ok(!isRespelling('old CNAME example.net\n', typed, mended), mended);
  }
});

test('a mirror may give a line the TTL that it shared with a removed one, and no other', () => {
  const [before, typed] = ['www 30 A 192.0.2.1\nwww A 192.0.2.2\n', 'www A 192.0.2.2\n'];
  assert.ok(isRespelling(before, typed, 'www 30 A 192.0.2.2\n'));
  for (const mended of ['www 31 A 192.0.2.2\n', 'www 30 A 192.0.2.3\n', 'ftp 30 A 192.0.2.2\n']) assert.ok(!isRespelling(before, typed, mended), mended);
});

test('a complaint keeps its cause and its other remedy, and loses a flag of the command line', () => {
  assert.equal(withoutFlags('write its records out, or let --import do that'), 'write its records out');
  assert.equal(withoutFlags("it looks like another domain. Move another domain's records with --import. If you do"), 'it looks like another domain. If you do');
  assert.equal(withoutFlags('xn--import.example. has no address'), 'xn--import.example. has no address');
});
