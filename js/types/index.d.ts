// The types of src/index.js. Keys and digests are lower-case hexadecimal.

export interface Owner {
  threshold: number;
  /** A released name has none. */
  keys: string[];
}

/** One version of a name. */
/** The fields of a record that come before its signatures. */
export interface Content {
  name: string;
  version: number;
  /** The digest of the version before. */
  prev: string | null;
  owner: Owner;
  /** Zone-file text, in UTF-8. */
  data: Uint8Array;
  /** A record of format 1 has no request, tenure, since, freed, memo or extensions. */
  format: 1 | 2;
  /** Says which request made this version, in 8 bytes. */
  request: string | null;
  /** A hash of the claim that this version comes from. The claim itself has none. */
  tenure: string | null;
  /** A claim may follow a release whose `releasedIn` is lower. It is 0 in any other record. */
  since: number;
  /** The `releasedIn` of the release before this version's tenure, or 0. */
  freed: number;
  /** For the program that keeps the name. An update keeps it, and a transfer drops it. */
  memo: Uint8Array;
  extensions: { tag: number; value: Uint8Array }[];
}

export interface NameRecord extends Content {
  /** The number of a checkpoint, by which the operators have dated a release, or 0. */
  releasedIn: number;
  nameHash: string;
  digest: string;
  /** The encoding of the fields of Content. */
  raw: Uint8Array;
  shares: { key: number; signature: Uint8Array }[];
}

export interface Operator {
  name: string;
  country: string;
  key: string;
  sealingKey: string;
  addrs: string[];
  relays: string[];
}

export interface Roster {
  label: string;
  version: number;
  shards: number;
  operators: Operator[];
  /** A rule of an opening is 0 if it is absent. Times are in seconds since 1970. */
  rules: Record<'claimBytes' | 'updateBytes' | 'rejoinCheckpoints' | 'revision' | 'opensAt' | 'drawUntil' | 'drawCheckpoints' | 'claimsPerDay' | 'claimsBurst', number> & { unicode: string };
  record: NameRecord;
}

export interface Checkpoint {
  shard: number;
  number: number;
  names: number;
  root: string;
  digest: string;
  /** In milliseconds since 1970. */
  time: number | null;
}

export interface Rescue {
  /** Of the roster that it made. */
  version: number;
  restarts: { from: number; kept: number; checkpoint: Checkpoint }[];
  shares: NameRecord['shares'];
}

export interface Lie {
  seat: number;
  operator: Operator;
  lie: string;
  digests: [string, string];
}

export interface Answer {
  /** Is null for a name that was never claimed. */
  record: NameRecord | null;
  /** The seats that prove it fresh. */
  vouchers: number[];
  /** The number of the checkpoint that the answer rests on. */
  checkpoint: number;
}

export type Verdict = 'malformed' | 'unsupported' | 'invalid' | 'not-fresh' | 'retired' | 'rescued' | 'unknown-roster' | 'forked';

export class ProofError extends Error {
  constructor(verdict: Verdict, message: string);
  verdict: Verdict;
}

/** Checks what the operators of one registry sign. Each method returns what its bytes prove, or throws a ProofError. */
export class Verifier {
  constructor(genesisText: string, rostersText?: string);
  readonly id: string;
  readonly seats: number;
  readonly shards: number;
  readonly quorum: number;
  readonly liars: number;
  readonly roster: Roster;
  readonly handed: number;
  readonly rescues: Rescue[];
  readonly changes: Uint8Array[];
  /** What to keep between runs, and give to the next Verifier's recall. */
  readonly heard: Uint8Array[];
  readonly forked: boolean;
  follow(...changes: Uint8Array[]): void;
  recall(...heard: Uint8Array[]): void;
  certified(bytes: Uint8Array): NameRecord;
  /** Throws unless the bytes prove that a certified record was its name's newest after the envelope of this identity had been sealed. */
  loss(bytes: Uint8Array, identity: Uint8Array, record: NameRecord): void;
  checkpoint(bytes: Uint8Array): Checkpoint;
  answer(ask: Uint8Array, bytes: Uint8Array, passed?: (step: string, findings: unknown) => void): Answer;
  answers(ask: Uint8Array, bytes: Uint8Array): (Answer & { position: number })[];
  evidence(bytes: Uint8Array): Lie;
  history(records: NameRecord[]): void;
  file(text: string): { records: NameRecord[]; lookups: { name: string; nonce: string; record: NameRecord | null }[]; lies: Lie[] };
}

/** Turns what a person typed into the form that records carry, or null if it is not a name. */
export function canonical(typed: string): string | null;
/** Makes the ask for one name, with a new nonce. It throws unless the name is canonical. */
export function newAsk(name: string | null): { nonce: string; bytes: Uint8Array };
export function parseRecord(bytes: Uint8Array): NameRecord;
export function follows(record: NameRecord, prev: NameRecord | null): boolean;
export function verifyRecord(registry: string, record: NameRecord, prev: NameRecord | null): void;
export function encodeFile(file: { changes?: Uint8Array[]; certificates?: Uint8Array[]; lookups?: Uint8Array[]; evidence?: Uint8Array[] }): string;
