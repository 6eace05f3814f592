// The types of owner/index.js. The comments in owner/client.js have each call's rules.

import type { NameRecord, Owner, Verifier } from './index.js';

export interface Key {
  publicKey: string;
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
  signUniquely?(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

export interface Saved {
  record: NameRecord;
  /** The text of a file for `ark verify`, or null if the name is over 256 versions further on, or the outcome is `earlier`. */
  certificate: string | null;
  /** The record makes the very change that was asked for, but is another call's. */
  duplicate: boolean;
  /** An earlier call with the same `request` has saved the record, and this one has written nothing. */
  earlier?: boolean;
}

/** What gateways serve for a name. */
export interface Served {
  record: NameRecord;
  /** The newest record of the name that it includes, if that line is in force. */
  manager: NameRecord | null;
  /** Hosts are absolute. A value is as it was written, and only those of A and AAAA records are checked. */
  records: { host: string; type: string; value: string }[];
  /** The name servers that are left out, because the name that they lie in has been released. */
  lapsed: string[];
}

export interface Claimed {
  record: NameRecord;
  certificate: string | null;
  /** Is there if the name has moved on since. */
  newest?: NameRecord;
}

export interface WriteOptions {
  progress?(event: { stage: string }): void;
  /** Once it aborts, the record is not sent again, and a write that has no outcome yet ends in an UnknownError. */
  signal?: AbortSignal;
  /** A word for this request. A call is saved exactly if the name's history has the id of that word, whichever call or program has sent it. */
  request?: string;
  /** Says that the word was never used for an earlier version of the name, which spares a search of its history. */
  isNewRequest?: boolean;
}

export interface ClaimOptions extends WriteOptions {
  beforeSend?(record: Uint8Array): unknown;
  earlier?: Uint8Array[];
}

/** A list of names. A string is none, though it can be iterated. */
export type Names = Iterable<string> & object;

export interface LookupOptions {
  /** Shows servers every name, which is quicker. Give it only for names that have been claimed. */
  reveal?: boolean;
}

export class Client {
  /** Under Node, `memory` is the directory that keeps the changes of roster. The default is $ARK_HOME or ~/.ark, and false uses no file. */
  constructor(options: { verifier: Verifier; gateway: string; memory?: string | false; onChanges?(heard: Uint8Array[]): void });
  readonly verifier: Verifier;
  readonly gateway: string;
  /** Returns the newest record, proven fresh, or null if the name was never claimed. It shows the name only if that has been claimed. */
  lookup(name: string, options?: LookupOptions): Promise<NameRecord | null>;
  /** Is lookup for each of any number of names, in their order. */
  lookupAll(names: Names, options?: LookupOptions): Promise<(NameRecord | null)[]>;
  /** Returns the records that gateways serve, with those of a manager, or null if the name has no owner. */
  served(name: string, options?: LookupOptions): Promise<Served | null>;
  /** Reports for each name whether it has no owner, as privately as lookup. */
  available(names: Names): Promise<boolean[]>;
  claim(name: string, owner: Owner, data: Uint8Array, keys: Key[], options?: ClaimOptions): Promise<Claimed>;
  /** Returns a moment after the registry has opened for claims. It shows the name to nobody. */
  awaitOpening(name: string, options?: { signal?: AbortSignal }): Promise<void>;
  reclaim(name: string, released: number, owner: Owner, data: Uint8Array, keys: Key[], options?: ClaimOptions & LookupOptions): Promise<Claimed>;
  set(from: NameRecord, data: Uint8Array, keys: Key[], options?: WriteOptions): Promise<Saved>;
  transfer(from: NameRecord, owner: Owner, keys: Key[], options?: WriteOptions): Promise<Saved>;
  /** Sends an edit, a transfer or a release that has been signed elsewhere. `bytes` is its encoding. */
  submit(signed: NameRecord & { bytes: Uint8Array }, options?: Omit<WriteOptions, 'request'>): Promise<Saved>;
  follow(changes?: string[]): void;
  learnMirrors(listed: unknown): { warrant: string }[];
  read<T>(path: string, accept: (reply: unknown, url: string, get: (path: string) => Promise<unknown>) => T, options: { body?: object; limitMS: number }): Promise<Awaited<T>>;
}

/** Another record has the place. */
export class LostError extends Error {
  constructor(record: NameRecord);
  record: NameRecord;
  /** Is set if a lot has decided. The lowest rank wins, so a claim that is not `outranked` was not in that draw. */
  draw: { lot: string; winnerRank: string; loserRank: string; outranked: boolean } | null;
}
export class ReleasedError extends LostError {}
/** Nothing was written. */
export class RefusedError extends Error {}
/** The record may yet be saved. Make the same call again. */
export class UnknownError extends Error {}
export class NotOpenError extends RefusedError {
  constructor(time: number);
  opensAt: Date;
}
export class NoAllowanceError extends UnknownError {}
export class ClaimedBeforeError extends UnknownError {}

/** Returns a public key in the form ark1…, which parsePublicKey reads. */
export function checksummed(key: string): string;
export function parsePublicKey(typed: string): string;
export function isEncrypted(text: string): boolean;
export function newKeyFile(passphrase?: string): Promise<{ publicKey: string; text: string }>;
export function readKeyFile(text: string, passphrase?: string): Promise<Required<Key>>;
/** Says why a name cannot be registered, or returns '' if it can. `unicode` is the version of Unicode in the roster's rules. */
export function nameProblem(typed: string, unicode?: string): string;
export function soleOwner(key: string): Owner;
