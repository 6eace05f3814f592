// Package doccheck holds tests only. They keep the project's documents from pointing at files and headings that are not there.
package doccheck
