package load

import (
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// maxPresigned bounds the claims signed before the run. The rest are signed shortly before they are due.
const maxPresigned = 2 << 20

// A signedClaim is all that is costly to make of a claim. It holds no pointer, so millions cost the collector nothing.
type signedClaim struct {
	secret    uint64 // an uncontested claim's name is made from it
	key       record.PublicKey
	signature record.Signature
}

// presigned holds the first claims of one phase, in the order in which they are numbered.
type presigned struct{ fresh, contested []signedClaim }

func (l *Load) signClaim(name string, holder uint64) signedClaim {
	key := l.Workload.Key(name, holder)
	content := l.claimContent(name, holder, key.Public())
	return signedClaim{key: key.Public(), signature: key.Sign(content.Message(l.id))}
}

func (l *Load) signFresh() signedClaim {
	secret := newSecret()
	signed := l.signClaim(freshName(secret), 0)
	signed.secret = secret
	return signed
}

func (l *Load) signContested(phase, i int) signedClaim {
	return l.signClaim(l.claimant(phase, i))
}

// Presign makes the claimants' keys and signatures, as real ones would before a landrush, and on machines of their own.
func (l *Load) Presign() {
	room := maxPresigned
	take := func(wanted int) []signedClaim {
		n := min(wanted, room)
		room -= n
		return make([]signedClaim, n)
	}
	for phase := range l.Workload.Phases {
		p := &l.Workload.Phases[phase]
		fresh := take(during(p, p.FreshClaims))
		contested := take(during(p, p.ContestedClaims))
		parallel.For(len(fresh), true, func(i int) { fresh[i] = l.signFresh() })
		parallel.For(len(contested), true, func(i int) { contested[i] = l.signContested(phase, i) })
		l.presigned[phase] = presigned{fresh, contested}
	}
}

// freshClaim returns the i-th uncontested claim of a phase.
func (l *Load) freshClaim(phase, i int) signedClaim {
	if ready := l.presigned[phase].fresh; i < len(ready) {
		return ready[i]
	}
	return l.signFresh()
}

// contestedClaim returns the i-th contested claim of a phase.
func (l *Load) contestedClaim(phase, i int) signedClaim {
	if ready := l.presigned[phase].contested; i < len(ready) {
		return ready[i]
	}
	return l.signContested(phase, i)
}
