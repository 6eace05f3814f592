// The package punycode has no types of its own.
declare module 'punycode/punycode.es6.js' {
  export function toASCII(name: string): string;
  export function toUnicode(name: string): string;
}
