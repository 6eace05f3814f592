export { Client, LostError, RefusedError, TooFewSeats, UnknownError } from './client.js';
export { checksummed, isEncrypted, newKeyFile, parsePublicKey, readKeyFile } from './keys.js';
export { isLoopback } from './seats.js';
export { soleOwner } from './sign.js';
