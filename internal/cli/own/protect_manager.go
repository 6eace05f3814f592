package own

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/lookalike"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/record"
)

// managersTried bounds the usual names for a manager that are tried in turn.
const managersTried = 9

// An appointing is the part of a protection's plan that gives the name a manager for everyday edits.
type appointing struct {
	mustClaim, mustFill, mustAppoint bool
	text                             []byte // that the manager is to have
	memo                             []byte // likewise; nil if there is no room for it
	rest                             []byte // that stays in the name, beside the $INCLUDE line
	moved                            zone.Records
	dismissed                        string // the manager that is replaced, or ""
	isForeign                        bool   // the name keeps a manager that the everyday key cannot change
	leavesRecords                    bool   // the name keeps records of its own, which win over the manager's
}

// planManager chooses the manager, and finds which steps it needs.
func (p *protection) planManager(ctx context.Context, c *client.Client, current *record.Record) error {
	reader := p.quietReader(c)
	served, err := reader.Serve(ctx, current)
	if err != nil {
		return errUnread(err)
	}
	p.warnOfRecords(inertIn(served))
	own, _ := zone.Parse(p.name, current.Data)
	old := served.Inclusion.Manager()
	p.leavesRecords, p.rest = len(own) > 0, current.Data
	switch {
	case old != nil && p.noManager:
		return exit.Errorf(exit.Usage, "nothing was written, since %s has the manager %s. Run \"ark dismiss %[1]s\" first.", p.name, old.Name)
	case p.noManager:
		return nil
	case old != nil && p.manager == "":
		gone, err := p.goneKeys(ctx, c)
		if err != nil {
			return err
		}
		if isTheirs, err := wasHeldByAny(ctx, c, p.name, served.Inclusion, gone); !isTheirs {
			p.manager, p.isForeign = old.Name, !old.Owner.CanSign(p.kept()[:1])
			return err
		}
	}
	other, err := p.chooseManager(ctx, c, old)
	if err != nil || old != nil && old.Name == p.manager {
		return err
	}
	p.mustClaim, p.mustAppoint, p.text = other == nil, true, zone.Dedication(p.name)
	if old != nil {
		p.dismissed = old.Name
	}
	if other == nil || p.isBlank(other) {
		if p.includer == "" {
			err = p.planMove(current, served, own)
		}
		p.mustFill = other != nil && !bytes.Equal(other.Data, p.text)
		p.planMemo(c, other)
	}
	if err != nil {
		return err
	}
	return p.checkData(p.name, current.Data, zone.WithInclude(p.rest, zone.Include{Name: p.manager, Since: 1}))
}

// goneKeys returns the keys that have shared the name since its claim, and will not own it.
func (p *protection) goneKeys(ctx context.Context, c *client.Client) (gone []record.PublicKey, _ error) {
	history, err := c.History(ctx, p.name)
	if err != nil {
		return nil, errUnread(fmt.Errorf("the history of %s cannot be read: %w", p.name, err))
	}
	for _, version := range history {
		if version.Released() {
			gone = nil
		} else if len(version.Owner.Keys) > 1 {
			gone = append(gone, keysBesides(keysBesides(version.Owner.Keys, p.kept()), gone)...)
		}
	}
	return gone, nil
}

// chooseManager sets the manager's name, and returns its record, or nil if it has yet to be claimed.
func (p *protection) chooseManager(ctx context.Context, c *client.Client, old *record.Record) (other *record.Record, err error) {
	typed, isChosen := p.manager, p.manager != ""
	for number := 1; number <= managersTried; number++ {
		if !isChosen {
			typed = strings.TrimSuffix(fmt.Sprintf("%s-records-%d", strings.TrimSuffix(lookalike.Unicode(p.name), ".ark"), number), "-1")
		}
		if p.manager, err = p.OwnedName(typed); err != nil || p.manager == p.name {
			return nil, exit.Errorf(exit.Usage, "nothing was written. Choose a second name for everyday edits with --manager, or give --no-manager.")
		}
		if other, err = p.read(ctx, c, p.manager); other == nil {
			return nil, err
		}
		// Do not adopt a name that already has data, unless the user has chosen it. Anybody can claim the manager's usual
		// name and give it to this key, with records of their choice.
		isOwn := other.Owner.Equal(record.Sole(p.key.Public()))
		if isOwn && (isChosen || p.isBlank(other)) {
			return other, nil
		} else if isChosen || isOwn && old == nil && !bytes.HasPrefix(other.Data, zone.Dedication(p.name)) {
			break
		}
	}
	return nil, exit.Errorf(exit.Refused, "nothing was written, since %s has been claimed already. Choose another name for everyday edits with --manager.\n"+
		"To have somebody else manage the records, run \"ark appoint\" first.", p.manager)
}

// planMemo has the manager say whose it is in its memo too, if the registry has memos and there is room.
func (p *protection) planMemo(c *client.Client, other *record.Record) {
	var kept []byte
	if other != nil {
		kept = other.Memo
	}
	hasMemos := c.Verifier().Roster().Rules.RecordFormat() != record.Format1
	if memo, err := zone.WithDedication(kept, p.name); err == nil && hasMemos && len(memo)+len(p.text) <= record.MaxData {
		p.memo = memo
	}
}

// isBlank reports whether a name of the user's has nothing but what an interrupted run has put there.
func (p *protection) isBlank(other *record.Record) bool {
	return len(other.Data) == 0 || other.Version == 1 && bytes.HasPrefix(other.Data, zone.Dedication(p.name))
}

// planMove gives the new manager the records of the one that it replaces, or else the name's own. Those would otherwise
// win over the manager's, so that an everyday edit could not change them.
func (p *protection) planMove(current *record.Record, served *zone.Served, own zone.Records) error {
	want, old := served.Written(), served.Inclusion.Manager()
	from, moved, rests := zone.WithoutInclude(current.Data), want, [2][]byte{}
	if old != nil {
		from, moved, rests = old.Data, served.Managers(), [2][]byte{current.Data, current.Data}
	} else if comments, err := compose.Rewrite(p.name, from, nil); err == nil && len(want) > 0 && zone.Check(p.name, from) == nil {
		rests[1] = comments
	} else {
		return nil // A program may keep what it likes in a name, and look for it there.
	}
	// The text moves as it is written if it can. But not with lines that are not served, which the user is not shown,
	// and whose pins would be renewed.
	from = bytes.TrimPrefix(from, zone.Dedication(p.name))
	for i, text := range [][]byte{from, compose.Relative(p.name, moved)} {
		if len(text)+len(p.text) <= record.MaxData {
			text = slices.Concat(p.text, text)
		}
		_, flaw := compose.Review(p.manager, nil, text)
		got := zone.Serve(p.name, rests[i], text, served.Lapsed...)
		isLost := func(rr dns.RR) bool { return !got.Records.Has(rr) }
		if flaw == nil && (i > 0 || got.LeftOut == nil && len(served.Lapsed) == 0) && len(got.Written()) == len(want) && !slices.ContainsFunc(want, isLost) {
			p.text, p.rest, p.moved, p.leavesRecords = text, rests[i], moved, old != nil && len(own) > 0
			return nil
		}
	}
	if old != nil {
		return exit.Errorf(exit.Refused, "nothing was written, since the records of %s cannot be copied to a new manager. Run \"ark dismiss %s\" first.", old.Name, p.name)
	}
	return nil
}

// managerChanges returns the writes that give the name its manager.
func (p *protection) managerChanges(ctx context.Context) (changes []change) {
	if p.mustClaim {
		changes = append(changes, change{Verb: claim, Name: p.manager, Owner: record.Sole(p.key.Public()), Data: p.text, memo: p.memo})
	} else if p.mustFill {
		changes = append(changes, change{Verb: set, Name: p.manager, memo: p.memo, revise: func(*record.Record) ([]byte, error) { return p.text, nil }})
	}
	if p.mustAppoint {
		changes = append(changes, p.appointment(ctx, p.name, p.manager, func(*record.Record) []byte { return p.rest }))
	}
	return changes
}
