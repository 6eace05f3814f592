// One request to a server's HTTP API, with limits on what a liar can make it cost.

import { concat } from '../src/codec.js';

const MAX_REPLY_BYTES = 32 << 20; // a new client is sent every change of roster, at about 4.6 kB each
const MAX_LIST = 1 << 16; // those bytes have room for millions of empty entries, and working on each would freeze the program

/**
 * Returns the JSON of a reply, with the `ok` and `status` of the response. A body goes as plain text, which spares the round trip of a preflight.
 *
 * A large reply may take longer than limitMS to cross a slow link. So if there is a signal to end the wait, the limit is only on silence.
 * @type {(url: string, path: string, options: {signal?: AbortSignal, limitMS: number, body?: object}) => Promise<object>}
 */
export async function request(url, path, { signal, limitMS, body }) {
  signal?.throwIfAborted(); // a claim may have been settled while its roster was being proven again
  const stop = new AbortController();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => stop.abort(new Error('no reply in time')), limitMS);
  };
  restartTimer();
  signal?.addEventListener('abort', () => stop.abort(), { signal: stop.signal });
  try {
    const posting = body && { method: 'POST', body: JSON.stringify(body) };
    const response = await fetch(`${url.replace(/\/$/, '')}/v1/${path}`, { signal: stop.signal, cache: 'no-store', redirect: 'error', ...posting }).catch((cause) => {
      throw cause instanceof TypeError ? new Error(`the server at ${url} cannot be reached`, { cause }) : cause;
    });
    return { ...parsed(await boundedText(response, signal && restartTimer), response.status), ok: response.ok, status: response.status };
  } finally {
    clearTimeout(timer);
    stop.abort();
  }
}

/** @type {(text: string, status: number) => object} */
function parsed(text, status) {
  let reply;
  try {
    reply = JSON.parse(text);
  } catch {
    // A proxy's page of HTML is reported below, in words that mean more to a person than the parser's.
  }
  if (!reply || typeof reply !== 'object' || Array.isArray(reply)) throw new Error(`a server replied with status ${status}, and not as a mirror does`);
  if (Object.values(reply).some((member) => Array.isArray(member) && member.length > MAX_LIST)) throw new Error('a reply is too long');
  return reply;
}

/** @type {(response: Response, onChunk?: () => void) => Promise<string>} */
async function boundedText({ body }, onChunk) {
  if (!body) return '';
  const reader = body.getReader();
  const chunks = [];
  for (let size = 0; size <= MAX_REPLY_BYTES; ) {
    const { value, done } = await reader.read();
    if (done) return new TextDecoder().decode(concat(...chunks));
    onChunk?.();
    chunks.push(value);
    size += value.length;
  }
  await reader.cancel();
  throw new Error('a reply is too long');
}
