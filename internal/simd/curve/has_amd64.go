//go:build !purego

package curve

import "golang.org/x/sys/cpu"

// Available reports whether the processor has the instructions.
var Available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA
