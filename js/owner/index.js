export { ClaimedBeforeError, Client, LostError, RefusedError, UnknownError } from './client.js';
export { checksummed, isEncrypted, newKeyFile, parsePublicKey, readKeyFile } from './keys.js';
export { soleOwner } from './sign.js';
