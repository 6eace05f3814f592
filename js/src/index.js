export { ProofError } from './codec.js';
export { canonical, follows, parseRecord, verifyRecord } from './record.js';
export { newAsk, Verifier } from './verifier.js';
