package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/packets"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/lab/workload"
)

// networkFlag is the value of --network.
type networkFlag struct{ packets *bool }

func (networkFlag) Type() string { return "KIND" }

func (f networkFlag) String() string {
	if *f.packets {
		return "packets"
	}
	return "loopback"
}

func (f networkFlag) Set(kind string) error {
	if kind != "packets" && kind != "loopback" {
		return errors.New("choose loopback or packets")
	}
	*f.packets = kind == "packets"
	return nil
}

func statedFlag(cmd *cobra.Command, stated *bool) {
	// --stated-addresses lets the clients of one machine count as many sources, as a crowd's would. It is off by
	// default because the servers then believe what a caller says of its address. Give it on separate machines with
	// real links.
	cmd.Flags().BoolVar(stated, "stated-addresses", false, "on separate machines, have each client tell the servers an address of its own; give it to all or none")
}

const (
	// isolatedVariable tells the copy of arklab that runs inside a network namespace not to make another.
	isolatedVariable = "ARKLAB_ISOLATED"
	// cleanUpGrace is how long that copy has to clean up after Ctrl-C.
	cleanUpGrace = 30 * time.Second
)

// errAlreadyTold is the failure of a copy of arklab, which has printed its own reason.
var errAlreadyTold = errors.New("the run failed")

// runIsolated runs this whole command again in a network namespace of its own, if the cluster needs one and is not in one yet.
// It reports whether the command is thereby done.
func runIsolated(cmd *cobra.Command, cfg cluster.Config) (done bool, err error) {
	if !(cfg.Loss >= 0 && cfg.Loss < 100) || cfg.Loss > 0 && !cfg.Packets {
		return true, errors.New("--loss needs --network packets, and a percentage below 100")
	}
	if !(cfg.Link >= 0) || cfg.Link > 0 && !cfg.Packets {
		return true, errors.New("--link needs --network packets, and a rate above 0")
	}
	if !cfg.Packets || os.Getenv(isolatedVariable) != "" {
		return false, nil
	}
	if cfg.WANPath == "" {
		fmt.Fprintln(cmd.ErrOrStderr(), "without --wan, the packets will not be delayed")
	}
	again := child.Self(os.Args[1:]...)
	again.Env = append(os.Environ(), isolatedVariable+"=1")
	again.Stdout, again.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
	inside, err := packets.Isolate(again)
	if err != nil {
		return true, fmt.Errorf("--network packets: %w. With --wan alone, the delays are emulated and need no privileges", err)
	}
	context.AfterFunc(cmd.Context(), func() { child.Stop(cleanUpGrace, inside) })
	err = inside.Wait()
	if exit := new(exec.ExitError); errors.As(err, &exit) && exit.Exited() {
		return true, errAlreadyTold
	}
	return true, err
}

// forwardCommand is the process that a cluster starts to carry its packets.
func forwardCommand() *cobra.Command {
	var path string
	var cities int
	var loss, link float64
	cmd := &cobra.Command{
		Use:    "forward",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			matrix, err := wan.Read(path, cities)
			if err != nil {
				return err
			}
			return cluster.Forward(packets.Config{Matrix: matrix, Cities: cities, Loss: loss, Link: link}, cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&path, "wan", "", "the round trips")
	cmd.Flags().IntVar(&cities, "cities", int(workload.Operators), "how many there are")
	cmd.Flags().Float64Var(&loss, "loss", 0, "the percentage of the packets between cities to lose")
	cmd.Flags().Float64Var(&link, "link", 0, "the megabytes a second of a server's link")
	return cmd
}
