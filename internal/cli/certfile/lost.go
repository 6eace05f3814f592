package certfile

import (
	"encoding/pem"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

const claimBlock = "ARK CLAIM V2"

// WriteLost writes the file that keeps a lost draw. It holds the losing claim, and then a file with the winner's certificate.
func WriteLost(v *cert.Verifier, path string, loser *record.Record, winner *cert.Certified) error {
	text, err := (&cert.File{Changes: v.Changes(0), Certificates: []*cert.Certified{winner}}).MarshalText()
	if err != nil {
		return err
	}
	return files.Replace(path, append(pem.EncodeToMemory(&pem.Block{Type: claimBlock, Bytes: loser.Bytes()}), text...), 0o644)
}

// ReadLost reads such a file, and verifies the winner's certificate.
func ReadLost(v *cert.Verifier, path string) (loser *record.Record, winner *cert.Certified, _ error) {
	text, err := files.ReadText(path, files.MaxCertificates)
	if err != nil {
		return nil, nil, err
	}
	damaged := exit.Errorf(exit.Invalid, "%s is damaged, or is not the file that a claim leaves when it loses a draw", path)
	block, rest := pem.Decode(text)
	if block == nil || block.Type != claimBlock {
		return nil, nil, damaged
	}
	file, err := ParseText(path, rest)
	if err != nil {
		return nil, nil, err
	}
	if loser, err = record.Parse(block.Bytes); err != nil || len(file.Certificates) != 1 {
		return nil, nil, damaged
	}
	return loser, file.Certificates[0], Verify(v, path, &file)
}
