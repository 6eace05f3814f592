export { ProofError } from './codec.js';
export { encodeFile } from './file.js';
export { canonical, follows, parseRecord, verifyRecord } from './record.js';
export { newAsk, Verifier } from './verifier.js';
