// The linter covers every file but those in unchecked.json, which were written without it. Do not add to that list.

import { readFileSync } from 'node:fs';
import js from '@eslint/js';
import globals from 'globals';

export default [
  { ignores: JSON.parse(readFileSync(new URL('unchecked.json', import.meta.url), 'utf8')) },
  js.configs.recommended,
  { files: ['page/**'], languageOptions: { globals: globals.browser } },
  { files: ['owner/**', 'src/**'], languageOptions: { globals: globals['shared-node-browser'] } },
  { files: ['*.js', 'examples/**', 'test/**'], languageOptions: { globals: globals.nodeBuiltin } },
];
