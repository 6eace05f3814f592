// Bundles the page's script into the Go package that embeds it. The same sources and lock file give the same bytes.

import { createHash } from 'node:crypto';
import { readdirSync, readFileSync } from 'node:fs';
import { buildSync } from 'esbuild';

process.chdir(import.meta.dirname);

export const outfile = '../internal/gateway/web/static/app.js';

// A Go test computes the same digest, so a stale bundle is noticed where there is no npm.
const sources = ['build.js', 'package-lock.json', ...['owner', 'page', 'src'].flatMap((dir) => readdirSync(dir).sort().map((file) => `${dir}/${file}`))];
const digest = sources.reduce((sum, file) => sum.update(readFileSync(file)), createHash('sha256')).digest('hex');

const banner = `// Built by js/build.js from sources ${digest}. DO NOT EDIT.
// Includes the @noble and @scure libraries (MIT, Paul Miller), age-encryption (BSD-3-Clause, the age authors) and punycode (MIT, Mathias Bynens).`;

export const bundle = (write) =>
  buildSync({ entryPoints: ['page/main.js'], outfile, write, bundle: true, minify: true, format: 'esm', target: 'es2022', banner: { js: banner } });

if (process.argv[1] === import.meta.filename) bundle(true);
