// Claims and changes a name, and then reads it with any others.
//
//     node claim.js GENESIS GATEWAY KEY_FILE NAME [OTHER_NAME...]

import { readFileSync } from 'node:fs';
import { Verifier } from '@ark-registry/verify';
import { checksummed, Client, readKeyFile, soleOwner } from '@ark-registry/verify/owner';

const [genesis, gateway, keyFile, ...names] = process.argv.slice(2);
const client = new Client({ verifier: new Verifier(readFileSync(genesis, 'utf8')), gateway });
const key = await readKeyFile(readFileSync(keyFile, 'utf8'));

const { record } = await client.claim(names[0], soleOwner(key.publicKey), Buffer.from('@ A 192.0.2.1'), [key]);
await client.set(record, Buffer.from('@ A 192.0.2.2'), [key]);

const free = await client.available(names);
const records = await client.lookupAll(names);
records.forEach((found, i) => {
  const details = found ? [found.version, ...found.owner.keys.map(checksummed), new TextDecoder().decode(found.data)] : [];
  console.log([names[i], free[i] ? 'free' : 'taken', ...details].join(' ').trim());
});
