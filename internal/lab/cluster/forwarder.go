package cluster

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/packets"
	"github.com/ark-registry/ark/internal/lab/report"
)

// ForwarderOrders are one line of the forwarder's input. It answers each with one line, once it has obeyed.
type ForwarderOrders struct {
	Cuts    *packets.Cuts `json:"cuts,omitempty"`
	Account bool          `json:"account,omitempty"` // the answer is null without this
}

// Forward is the body of the forwarder's process: it carries packets until its orders end. It runs apart from the load,
// so that the load's garbage collector and scheduler cannot delay packets, and so that its cost can be measured
// separately.
func Forward(cfg packets.Config, orders io.Reader, answers io.Writer) error {
	f, err := packets.Forward(cfg)
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(orders); ; {
		var o ForwarderOrders
		if err := decoder.Decode(&o); err != nil {
			return nil // the supervisor is gone
		}
		if o.Cuts != nil {
			f.Cut(*o.Cuts)
		}
		var account *report.Packets
		if o.Account {
			account = f.Account()
		}
		if err := json.NewEncoder(answers).Encode(account); err != nil {
			return err
		}
	}
}

// A forwarder is the supervisor's end of Forward.
type forwarder struct {
	*child.Process
	log string

	mu      sync.Mutex
	orders  *json.Encoder
	answers *json.Decoder
}

// startForwarder returns once the network carries packets.
func (c *Cluster) startForwarder() error {
	log := c.logPath("forwarder")
	cmd := child.Self("forward", "--wan", c.WANPath, "--loss", fmt.Sprint(c.Loss), "--link", fmt.Sprint(c.Link),
		"--cities", fmt.Sprint(c.Workload.Size()))
	err := converse(cmd, func(orders io.Writer, answers io.ReadCloser) error {
		p, err := child.Start(cmd, log)
		if err == nil {
			c.locks = append(c.locks, answers)
			c.forwarder = &forwarder{Process: p, log: log, orders: json.NewEncoder(orders), answers: json.NewDecoder(answers)}
		}
		return err
	})
	if err != nil {
		return err
	}
	_, err = c.forwarder.ask(ForwarderOrders{})
	return err
}

func (f *forwarder) ask(orders ForwarderOrders) (account *report.Packets, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.orders.Encode(orders) // fails only if it has died, and then no answer comes
	if err := f.answers.Decode(&account); err != nil {
		said, _ := os.ReadFile(f.log)
		return nil, fmt.Errorf("the forwarder of packets does not answer (%w): %s", err, said)
	}
	return account, nil
}

// Forwarded returns what the network of packets has done since the last call, or nil if the cluster is on loopback.
func (c *Cluster) Forwarded() (*report.Packets, error) {
	if c.forwarder == nil {
		return nil, nil
	}
	return c.forwarder.ask(ForwarderOrders{Account: true})
}
