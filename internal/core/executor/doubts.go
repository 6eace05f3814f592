package executor

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// Shares travel without proof, and five of them are checked together, by whether they lead to the envelope's root. If they do not, the
// envelope is in doubt: a sender has lied, or the claimant has dealt shares that do not fit together. To call it void would be wrong in the
// first case, and to wait for other shares would never end in the second. So the operator asks each peer that has sent a share of it for the
// path of that share, and any five shares with paths settle it.
//
// A peer that turns out to have lied is not believed again, and a claimant's lane pays for the round. See journal/own-share.md.

// doubts is the state of one job's requests for proofs of shares.
type doubts struct {
	doubtful []int              // the indexes of the job's envelopes that are in doubt, in order
	asked    map[int]roster.Set // the peers that have been asked about each of those
	askAgain time.Duration
	awaited  [roster.MaxSeats]int // how many paths each peer has been asked for, and has not sent
	replies  []reply              // paths that have come, and have yet to be tried
	without  roster.Set           // the liars whose columns were left out when the openings began

	misdeals   int  // how many envelopes have turned out to be misdealt
	short      bool // some envelopes have too few shares to be tried
	doubtedAll bool // those have been put in doubt: see needsLiars
	releasedAt time.Duration
}

// needsLiars reports whether some envelopes have long had too few shares, although nine operators have sent theirs,
// because the shares of peers that were caught lying are ignored. Such a peer may have been mended since, while another
// has stopped. So those envelopes are put in doubt, and its shares count again if it proves them.
func (ex *Executor) needsLiars(j *job) bool {
	sess := ex.session
	return j.short && ex.caught != 0 && len(ex.columns[j.height]) >= sess.Size.Quorum() && sess.Reached(j.releasedAt+sess.Patience)
}

// mayDispel reports whether a liar has been caught whose false shares may be why a job's envelopes are in doubt. They
// are then opened again without that liar's shares. Otherwise one liar could force every peer to prove its share of
// every envelope, and the end of a draw has hundreds of thousands.
func (ex *Executor) mayDispel(j *job) bool { return len(j.doubtful) > 0 && j.without != ex.caught }

type reply struct {
	seat   int
	shares []wire.ProvenShare
}

// One liar's false shares put every envelope of a block in doubt, and the paths for any one envelope show who has lied.
// The paths for all of them would fill the links for seconds, ahead of the shares of later blocks. So paths are asked
// for only firstPaths envelopes at once, and for pathsForAMisdeal more for each envelope that really was misdealt.
const firstPaths, pathsForAMisdeal = 32, 32

// provenShareBytes is about the size of a share with its path, in a message.
const provenShareBytes = 150

// askForPaths asks peers to prove their shares of the first envelopes in doubt, by their Merkle paths. The other
// envelopes wait, since these may be enough to show who has lied. It asks again after each Patience, since a request or
// its reply may have been lost.
func (ex *Executor) askForPaths(j *job) {
	sess := ex.session
	if j.asked == nil {
		sess.Counters.Doubts++
	}
	if sess.Now >= j.askAgain {
		j.asked, j.askAgain = map[int]roster.Set{}, sess.Now+sess.Patience
	}
	most := min(firstPaths+pathsForAMisdeal*j.misdeals, wire.MaxPaths)
	if j.doubtedAll { // These lack shares, so exposing a liar by a sample would not open the rest.
		most = wire.MaxPaths
	}
	for _, c := range ex.columns[j.height] {
		m := &wire.WantPaths{Epoch: sess.Epoch, Height: j.height}
		for _, i := range j.doubtful[:min(len(j.doubtful), most)] {
			needed := j.fits(c) && c.share(i) != seal.Share{} && !j.openings[i].HasProven(c.seat)
			if needed && !j.asked[i].Has(c.seat) {
				m.Envelopes, j.asked[i] = append(m.Envelopes, i), j.asked[i].With(c.seat)
			}
		}
		switch {
		case len(m.Envelopes) == 0:
		case c.seat == sess.Self:
			j.replies = append(j.replies, reply{sess.Self, ex.pathsFor(m).Shares})
		default:
			j.awaited[c.seat] += len(m.Envelopes)
			sess.Send(world.One(c.seat), m)
		}
	}
}

// WantPaths sends a peer the proofs of shares that it asks for, unless that peer has used up its share of this
// operator's upload.
func (ex *Executor) WantPaths(peer int, m *wire.WantPaths) {
	if sess := ex.session; m.Epoch == sess.Epoch && sess.MayProve(peer) {
		paths := ex.pathsFor(m)
		sess.Prove(peer, paths, provenShareBytes*(1+len(paths.Shares)))
	}
}

// pathsFor returns the proofs that a request asks for. It covers only shares that this operator has already sent to
// all, so it cannot leak a claim.
func (ex *Executor) pathsFor(m *wire.WantPaths) *wire.Paths {
	paths := &wire.Paths{Epoch: m.Epoch, Height: m.Height}
	at := slices.IndexFunc(ex.sent, func(s released) bool { return s.Height == m.Height })
	if at < 0 || len(m.Envelopes) > len(ex.sent[at].envelopes) {
		return paths
	}
	envelopes, own := ex.sent[at].envelopes, column{shares: ex.sent[at].Column}
	for _, i := range m.Envelopes {
		if i < len(envelopes) {
			paths.Shares = append(paths.Shares, wire.ProvenShare{Envelope: i, Share: own.share(i), Path: ex.opener.Path(envelopes[i])})
		}
	}
	return paths
}

// Paths takes a peer's proofs of its shares, if this operator has asked for them.
func (ex *Executor) Paths(from int, m *wire.Paths) {
	if j := ex.jobAt(m.Height); m.Epoch == ex.session.Epoch && j != nil && len(m.Shares) > 0 && len(m.Shares) <= j.awaited[from] {
		j.awaited[from] -= len(m.Shares)
		j.replies = append(j.replies, reply{from, m.Shares})
	}
}

func prove(openings []seal.Opening, replies []reply) {
	for _, r := range replies {
		for _, s := range r.shares {
			if s.Envelope < len(openings) {
				openings[s.Envelope].Prove(r.seat, s.Share, s.Path)
			}
		}
	}
}
