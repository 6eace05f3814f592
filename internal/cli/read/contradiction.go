package read

import (
	"context"
	"errors"
	"fmt"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
)

// mostVersionsCompared bounds the walk from a lookup back to the home's certificate. A name's later owner can make that
// any length.
const mostVersionsCompared = 4096

// A heldProof is the newest certificate that the home has of a name. It is read before the lookup begins, since
// another command may save a later one meanwhile.
type heldProof struct {
	*cert.Certified // nil if there is none
	path            string
}

func (a *App) newestHeld(v *cert.Verifier, name string) heldProof {
	versions, _ := a.WrittenVersions(v, name) // A lookup has to work without a home that can be read.
	if len(versions) == 0 {
		return heldProof{}
	}
	file := home.CertificateFile(versions[len(versions)-1])
	held, _ := a.ReadCertificate(v, name, file)
	if len(held.Certificates) == 0 || held.Certificates[0].Record.Name != name {
		return heldProof{}
	}
	return heldProof{held.Certificates[0], a.NamePath(v, name, file)}
}

// checkAgainst fails if a lookup and the home's certificate are both valid, but cannot belong to one history. If the
// certificate is no longer valid, a rescue or retired keys explain the difference, and it only warns.
func (a *App) checkAgainst(ctx context.Context, c *client.Client, held heldProof, result *client.Result) error {
	if held.Certified == nil {
		return nil
	}
	rival, contradicts := a.findRival(ctx, c, held, result)
	if !contradicts {
		return nil
	}
	v := c.Verifier()
	finding := fmt.Sprintf("the registry does not have version %d of %s as it is certified in %s",
		held.Record.Version, held.Record.Name, held.path)
	switch err := v.Certified(held.Certified); {
	case errors.Is(err, cert.ErrRescued):
		a.Notef("warning: %s. A rescue has lost that write; see \"ark renew\"", finding)
		return nil
	case errors.Is(err, cert.ErrRetired):
		a.Notef("warning: %s. Keys that have been retired may have forged that certificate", finding)
		return nil
	case err != nil:
		return nil // The certificate is damaged, or void, and shows nothing.
	}
	if rival != nil {
		path := a.RegistryPath(v, fmt.Sprintf("rival-%.16s.cert", rival.Record.Digest()))
		if certfile.WriteCertificate(v, path, rival) == nil {
			finding += ".\nThe other record's certificate is in " + path + ", for \"ark verify\""
		}
	}
	return exit.Errorf(exit.Invalid, "CONTRADICTION: %s.\n%s", finding, certfile.BrokenRegistry(v))
}

// findRival reports whether a lookup contradicts the home's certificate. It also returns the certificate of the record
// that the registry has for that version, if it has one.
func (a *App) findRival(
	ctx context.Context, c *client.Client, held heldProof, result *client.Result,
) (*cert.Certified, bool) {
	mine, now := held.Record, result.Record
	if now == nil || now.Version < mine.Version {
		return nil, result.Fresh
	}
	if now.Version == mine.Version {
		return result.Certified(), now.Digest() != mine.Digest()
	}
	if now.Prev == mine.Digest() || !result.Fresh || now.Version-mine.Version > mostVersionsCompared {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	rival, err := c.Certificate(ctx, mine.Name, mine.Version)
	if err != nil {
		a.Notef("warning: the lookup could not be compared with %s: %v", held.path, err)
		return nil, false
	}
	return rival, rival.Record.Digest() != mine.Digest()
}
