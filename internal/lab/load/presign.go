package load

import (
	"fmt"

	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// maxPresigned bounds the claims signed before the run. The rest are signed shortly before they are due.
const maxPresigned = 2 << 20

type claimant struct {
	name   record.NameHash
	holder uint64
}

type presigned struct {
	key       record.PublicKey
	signature record.Signature
}

func (l *Load) freshName(phase, i int) string {
	return workload.Name(fmt.Sprintf("new-%s-%d-", l.Tag, phase), i)
}

func (l *Load) contestedName(phase, i int) string {
	return workload.Name(fmt.Sprintf("%s%s-%d-", workload.RacePrefix, l.Tag, phase), i)
}

func (l *Load) claimContent(name string, holder uint64, key record.PublicKey) record.Content {
	return record.Content{Name: name, Version: 1, Owner: record.Sole(key), Data: l.Workload.AppendData(nil, name, holder)}
}

// Presign makes the claimants' keys and signatures, as real ones would before a landrush, and on machines of their own.
func (l *Load) Presign() {
	type claim struct {
		name   string
		holder uint64
		presigned
	}
	var claims []claim
	for phase := range l.Workload.Phases {
		p := &l.Workload.Phases[phase]
		for i := 0; i < during(p, p.FreshClaims) && len(claims) < maxPresigned; i++ {
			claims = append(claims, claim{name: l.freshName(phase, i)})
		}
		for i := 0; i < during(p, p.ContestedClaims) && len(claims) < maxPresigned; i++ {
			claims = append(claims, claim{name: l.contestedName(phase, i/claimants(p)), holder: uint64(i%claimants(p)) << 32})
		}
	}
	parallel.For(len(claims), true, func(i int) {
		c := &claims[i]
		key := l.Workload.Key(c.name, c.holder)
		content := l.claimContent(c.name, c.holder, key.Public())
		c.presigned = presigned{key.Public(), key.Sign(content.Message(l.id))}
	})
	l.presigned = make(map[claimant]presigned, len(claims))
	for _, c := range claims {
		l.presigned[claimant{record.HashName(c.name), c.holder}] = c.presigned
	}
}
