// Runs TypeScript's checker, with tsconfig.json, on every source file but those in unchecked.json.
//
// The tsc command cannot do that: it reports on each file that a checked file imports, even one that its settings exclude.

import { readFileSync } from 'node:fs';
import ts from 'typescript';

process.chdir(import.meta.dirname);

/** @type {(path: string) => any} */
const readJSON = (path) => JSON.parse(readFileSync(path, 'utf8'));

const unchecked = readJSON('unchecked.json');
const { fileNames, options, errors } = ts.parseJsonConfigFileContent(readJSON('tsconfig.json'), ts.sys, '.');
const checked = fileNames.filter((name) => !unchecked.includes(name));
const program = ts.createProgram(checked, options);
const problems = [...errors, ...checked.flatMap((name) => ts.getPreEmitDiagnostics(program, program.getSourceFile(name)))];

process.stderr.write(ts.formatDiagnostics(problems, ts.createCompilerHost(options)));
console.log(`Checked the types of ${checked.length} files, and found ${problems.length} problems.`);
process.exitCode = problems.length > 0 ? 1 : 0;
