package home

import (
	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// RegisterSponsor gives a command that claims names the flags by which it draws on a sponsor's quotas.
func (h *Home) RegisterSponsor(cmd *cobra.Command) *cobra.Command {
	// --sponsor has claims taken even when the public's quotas are used up. It needs an agreement with an operator, who
	// bills for it. Give it once one has listed your key. See journal/sponsors.md.
	cmd.Flags().StringVar(&h.sponsorKey, "sponsor", "", "key `file` that operators have listed as a sponsor's, to claim from its quotas")
	cmd.Flags().IntSliceVar(&h.sponsorSeats, "sponsor-seats", nil, "the `numbers` of the seats that list that key, such as 3,7")
	return cmd
}

// sponsor reads the key that --sponsor names, and returns it with the seats of --sponsor-seats, to which the client may
// show it. It returns nil if neither flag was given.
func (h *Home) sponsor(size roster.Size) (*client.Sponsor, error) {
	if (h.sponsorKey == "") != (len(h.sponsorSeats) == 0) {
		return nil, exit.Errorf(exit.Usage, "--sponsor and --sponsor-seats go together: the key is shown only to the seats that you name")
	}
	if h.sponsorKey == "" {
		return nil, nil
	}
	for _, seat := range h.sponsorSeats {
		if seat < 0 || seat >= int(size) {
			return nil, exit.Errorf(exit.Usage, "--sponsor-seats has %d, and the seats are 0 to %d", seat, size-1)
		}
	}
	keys, err := h.Keys([]string{h.sponsorKey})
	if err != nil {
		return nil, err
	}
	key, inMemory := keys[0].(record.PrivateKey)
	if !inMemory {
		return nil, exit.Errorf(exit.Usage, "--sponsor needs the file of a private key, and %s is not one: no agent can prove a key to a seat", h.sponsorKey)
	}
	return &client.Sponsor{Key: key, Seats: h.sponsorSeats}, nil
}
