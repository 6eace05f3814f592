package report

import (
	"bytes"
	"fmt"
	"os"
	"runtime/pprof"
	"syscall"
)

// CPUSeconds is all the processor time that this process has used.
func CPUSeconds() float64 {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

// PeakRSS is the most memory that this process has held, in MiB. (The figure of getrusage would include its parent's.)
func PeakRSS() float64 { return procMiB("/proc/self/status", "VmHWM") }

// UsageOfChild is CPUSeconds and PeakRSS for a process that is running. They are 0 for any other.
func UsageOfChild(pid int) (cpuSeconds, peakMiB float64) {
	const userTimeField, ticksInASecond = 11, 100 // counted from the one after the program's name
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) < userTimeField+2 {
		return 0, 0
	}
	var user, system float64
	fmt.Sscan(string(bytes.Join(fields[userTimeField:], []byte(" "))), &user, &system)
	return (user + system) / ticksInASecond, procMiB(fmt.Sprintf("/proc/%d/status", pid), "VmHWM")
}

// Profile writes this process's CPU profile to prefix.cpu.pprof until stop, which adds prefix.heap.pprof.
func Profile(prefix string) (stop func(), err error) {
	cpu, err := os.Create(prefix + ".cpu.pprof")
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(cpu); err != nil {
		cpu.Close()
		return nil, err
	}
	return func() {
		pprof.StopCPUProfile()
		cpu.Close()
		if heap, err := os.Create(prefix + ".heap.pprof"); err == nil {
			pprof.WriteHeapProfile(heap)
			heap.Close()
		}
	}, nil
}
