//go:build unix

package own

const defaultEditor = "vi"
