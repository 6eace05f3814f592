// Package doccheck holds tests only. They keep the project's documents from pointing at files, headings and tests
// that are not there.
package doccheck
