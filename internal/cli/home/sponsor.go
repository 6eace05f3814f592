package home

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// RegisterSponsor gives a command that claims names the flags by which it draws on a sponsor's quotas.
func (h *Home) RegisterSponsor(cmd *cobra.Command) *cobra.Command {
	// --sponsor has claims taken when the public's quotas are used up. It is off because it needs an agreement with an operator, who
	// bills for it. Give it once one has listed your key. See journal/sponsors.md.
	cmd.Flags().StringVar(&h.sponsorKey, "sponsor", "", "key `file` that operators have listed as a sponsor's, to claim from its quotas")
	cmd.Flags().IntSliceVar(&h.sponsorSeats, "sponsor-seats", nil, "the `numbers` of the seats that list that key, such as 3,7")
	return cmd
}

// SealRepeatably makes a sponsor's claim travel in the same envelope when a later run sends it again, since a seat would bill a new one.
// Other claimants go without: they pay nothing, and one secret would let seats link all their runs.
func (h *Home) SealRepeatably(c *client.Client) error {
	if h.sponsorKey == "" {
		return nil
	}
	path, secret := h.RegistryPath(c.Verifier(), "sealing"), fmt.Appendf(nil, "ark/sealing/1\n%x\n", record.GenerateKey().Seed())
	if err := files.Create(path, secret, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	kept, err := files.Read(path, files.MaxSmall)
	if err != nil {
		return err
	} else if !sealingText.Match(kept) { // Anybody could guess a secret that a crash has emptied.
		return fmt.Errorf("%s is damaged; delete it", path)
	}
	c.SealRepeatably(sha256.Sum256(kept))
	return nil
}

var sealingText = regexp.MustCompile(`^ark/sealing/1\n[0-9a-f]{64}\n$`)

// sponsor returns what those flags say, or nil if they were not given.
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
