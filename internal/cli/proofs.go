package cli

import (
	"bytes"
	"encoding"
	"encoding/pem"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/files"
)

// A proof file is PEM. It starts with the changes to the roster, so that the genesis file is all that its reader needs.
const (
	blockPrefix      = "ARK "
	rosterBlock      = blockPrefix + "ROSTER"
	certificateBlock = blockPrefix + "CERTIFICATE"
	evidenceBlock    = blockPrefix + "EVIDENCE"
)

func encodeProofs(v *cert.Verifier, kind string, values ...encoding.BinaryMarshaler) []byte {
	var text bytes.Buffer
	add := func(kind string, value encoding.BinaryMarshaler) {
		data, _ := value.MarshalBinary() // cannot fail for the types of package cert
		pem.Encode(&text, &pem.Block{Type: kind, Bytes: data})
	}
	for _, change := range v.Changes(0) {
		add(rosterBlock, change)
	}
	for _, value := range values {
		add(kind, value)
	}
	return text.Bytes()
}

// writeProofs writes a proof file. It may replace an earlier one, but nothing else: a slip must not cost a key.
func writeProofs(path string, text []byte) error {
	if err := checkReplaceable(path); err != nil {
		return err
	}
	return files.Replace(path, text, 0o644)
}

func checkReplaceable(path string) error {
	old, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if block, _ := pem.Decode(old); block == nil || !strings.HasPrefix(block.Type, blockPrefix) {
		return fail(exitUsage, "%s exists and holds something else; choose another name", path)
	}
	return nil
}

// proofs are the verified contents of a proof file.
type proofs struct {
	certificates []*cert.Certified
	evidence     []*cert.Evidence
}

// readProofs verifies all that is in a file, and moves v on through its changes to the roster.
func readProofs(v *cert.Verifier, path string) (found proofs, err error) {
	rest, err := os.ReadFile(path)
	if err != nil {
		return found, err
	}
	for len(bytes.TrimSpace(rest)) > 0 {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil {
			return found, fail(exitInvalid, "%s is damaged, or is neither a certificate nor evidence", path)
		}
		if err := found.add(v, block); errors.Is(err, cert.ErrRetired) {
			return found, fail(exitRetired, "%s is in order, but was %w. Nobody guards such a key.\n"+
				"For a certificate from today's operators, use \"ark lookup NAME --out FILE\".", path, cert.ErrRetired)
		} else if err != nil {
			return found, fail(exitInvalid, "%s is not valid in registry %.16s: %w", path, v.ID(), err)
		}
	}
	return found, nil
}

func (p *proofs) add(v *cert.Verifier, block *pem.Block) error {
	switch block.Type {
	case rosterBlock, certificateBlock:
		certified := new(cert.Certified)
		if err := certified.UnmarshalBinary(block.Bytes); err != nil {
			return err
		}
		if block.Type == rosterBlock {
			return v.Follow(certified)
		}
		p.certificates = append(p.certificates, certified)
		return v.Certified(certified)
	case evidenceBlock:
		evidence := new(cert.Evidence)
		if err := evidence.UnmarshalBinary(block.Bytes); err != nil {
			return err
		}
		p.evidence = append(p.evidence, evidence)
		return v.Evidence(evidence)
	}
	return errors.New("it holds neither a certificate nor evidence")
}

func (a *app) verifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a saved certificate or evidence, offline",
		Long: `Check a saved certificate, or saved evidence, against the genesis file. It needs no network.

A certificate proves that a record is the one record of its version. Whether the
name has moved on since is for "ark lookup" to say.`,
		Example: "  ark verify example.cert --genesis genesis.json",
		Args:    cobra.ExactArgs(1),
		RunE:    func(_ *cobra.Command, args []string) error { return a.verify(args[0]) },
	}
}

func (a *app) verify(path string) error {
	v, err := a.verifier()
	if err != nil {
		return err
	}
	found, err := readProofs(v, path)
	if err != nil {
		return err
	}
	if len(found.certificates)+len(found.evidence) == 0 {
		return fail(exitInvalid, "%s holds neither a certificate nor evidence", path)
	}
	a.rememberRoster(v)
	result := struct {
		Valid        bool              `json:"valid"`
		Certificates []certificateView `json:"certificates,omitempty"`
		Evidence     []evidenceView    `json:"evidence,omitempty"`
	}{Valid: true, Evidence: viewEvidence(v, found.evidence)}
	for _, certified := range found.certificates {
		result.Certificates = append(result.Certificates, viewCertificate(v, certified, path))
	}
	a.report(result, func() {
		for _, c := range result.Certificates {
			a.printf("Valid: %s version %d is certified.", c.Record.Name, c.Record.Version)
			a.printCertificate(c)
		}
		for _, e := range result.Evidence {
			a.printf("Valid: %s", e)
		}
	})
	return nil
}
