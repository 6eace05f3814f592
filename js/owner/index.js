export { ClaimedBeforeError, Client, LostError, NoAllowanceError, NotOpenError, RefusedError, ReleasedError, UnknownError } from './client.js';
export { checksummed, isEncrypted, newKeyFile, parsePublicKey, readKeyFile } from './keys.js';
export { nameProblem } from './names.js';
export { soleOwner } from './sign.js';
