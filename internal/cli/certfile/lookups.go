package certfile

import "github.com/ark-registry/ark/cert"

// CertificatesIn returns the records in some lookups, each with what certifies it. The lookups need not have been verified.
func CertificatesIn(lookups []*cert.Lookup) (certificates []*cert.Certified) {
	for _, l := range lookups {
		for _, item := range l.Answer.Items {
			if c := l.Answer.Certified(&item); c != nil {
				certificates = append(certificates, c)
			}
		}
	}
	return certificates
}
