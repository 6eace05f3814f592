package epp_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

var modelSeeds = flag.Uint64("seeds", 8, "how many seeds TestWhatWasConfirmedOutlivesKeysDisksAndOtherPrograms runs")

// A confirmed is a domain as the gateway's replies and the writes of other programs have left it.
type confirmed struct {
	statuses, servers []string // sorted
	hasLockedHost     bool
	registrant        string
	plan              string // if the name is a customer's own
	mayLackRegistrant bool   // a disk has been lost or restored since the create
}

// A trial does random things to one registrar, and keeps what its domains must be. It reads them only now and then, since a read brings
// the store up to date, and would hide what goes wrong with one that is behind.
type trial struct {
	*registrar
	random  *rand.Rand
	names   []string
	domains map[string]*confirmed
	notes   [][]byte // all that other programs have seen
	restore func()
	// redeemed is a name, or "", that a customer takes to her own key, and that the registrar then manages.
	redeemed string
	customer record.PrivateKey
}

func TestWhatWasConfirmedOutlivesKeysDisksAndOtherPrograms(t *testing.T) {
	t.Parallel()
	t.Run("memos", func(t *testing.T) { runTrials(t, inproc.Start(t, inproc.Options{})) })
	t.Run("comments", func(t *testing.T) { runTrials(t, unamended(t)) })
}

func runTrials(t *testing.T, cluster *inproc.Cluster) {
	t.Parallel()
	for run := range 2 * *modelSeeds {
		seed, redeems := run/2, run%2 == 1
		t.Run(fmt.Sprintf("seed=%d,redeems=%t", seed, redeems), func(t *testing.T) {
			t.Parallel()
			tr := &trial{registrar: join(t, cluster, "acme"), random: rand.New(rand.NewPCG(seed, 0)), domains: map[string]*confirmed{}, notes: [][]byte{nil}}
			tr.names, tr.restore = []string{fmt.Sprintf("hoster%d.ark", run), fmt.Sprintf("shop%d.ark", run)}, tr.backUp()
			if redeems {
				tr.redeemed, tr.customer = tr.names[1], record.GenerateKey()
			}
			for step := range 70 {
				tr.step(step, pick(tr, tr.names...))
			}
			for _, name := range tr.names {
				tr.compare(name)
			}
		})
	}
}

func pick[T any](tr *trial, choices ...T) T { return choices[tr.random.IntN(len(choices))] }

func (tr *trial) step(number int, name string) {
	d := tr.domains[name]
	action := pick(tr, "clientHold", "clientHold", "clientDeleteProhibited", "clientTransferProhibited", "server", "server", "host", "delete", "delete", "compare",
		"swap the note", "swap the note", "set the data", "release", "change the key", "lose the disk", "back up", "restore")
	if d == nil {
		action = "create"
	} else if action == "clientTransferProhibited" && name == tr.redeemed {
		action = "redeem"
	}
	tr.Log(number, name, action)
	switch action {
	case "create":
		d = &confirmed{registrant: fmt.Sprint("customer", number)}
		tr.want(1000, epptest.NewContact(d.registrant))
		tr.command(1000, domain("create", name, "<registrant>"+d.registrant+"</registrant>"))
		tr.domains[name] = d
	case "server":
		server := pick(tr, "a.example.net", "ns."+tr.names[0])
		if name == tr.names[0] || tr.domains[tr.names[0]] == nil {
			server = pick(tr, "a.example.net", "b.example.net")
		}
		tr.command(1000, domain("update", name, toggle(&d.servers, server)(servers(server))))
	case "host":
		if d.hasLockedHost = !d.hasLockedHost; d.hasLockedHost {
			tr.send(host("create", "locked."+name, "")) // It may be there from the last time.
			tr.command(1000, host("update", "locked."+name, add(status("clientUpdateProhibited"))))
		} else {
			tr.command(1000, host("update", "locked."+name, rem(status("clientUpdateProhibited"))))
		}
	case "delete":
		tr.delete(name)
	case "compare":
		tr.compare(name)
	case "swap the note":
		tr.setOutside(name, func(data []byte) []byte { return data })
	case "set the data":
		if tr.random.IntN(2) == 0 {
			tr.setOutside(name, func([]byte) []byte { return []byte("@ NS c.example.net.\n") })
			d.servers, d.statuses = []string{"c.example.net"}, slices.DeleteFunc(d.statuses, func(s string) bool { return s == "clientHold" })
		} else if tr.setOutside(name, func([]byte) []byte { return nil }); !slices.Contains(d.statuses, "clientHold") {
			d.servers = nil
		}
	case "release":
		tr.writeOutside(cmp.Or(d.plan, name), tr.release)
		tr.forget(name)
	case "redeem":
		tr.redeem(name)
	case "change the key":
		tr.moveToNewKey()
	case "back up":
		tr.restore = tr.backUp()
	case "lose the disk", "restore":
		if user := tr.domains[tr.names[1]]; user != nil && slices.Contains(user.servers, "ns."+tr.names[0]) {
			tr.awaitFeed(cmp.Or(user.plan, tr.names[1]))
		}
		if action == "restore" {
			tr.restore()
		} else {
			tr.restart(tr.loseDisk)
		}
		for _, d := range tr.domains {
			d.mayLackRegistrant = true
		}
	default:
		tr.command(1000, domain("update", name, toggle(&d.statuses, action)(status(action))))
	}
}

// toggle adds an item to a sorted set or removes it, and returns the part of an update that does the same.
func toggle(set *[]string, item string) func(string) string {
	i, found := slices.BinarySearch(*set, item)
	if found {
		*set = slices.Delete(*set, i, i+1)
		return rem
	}
	*set = slices.Insert(*set, i, item)
	return add
}

// send repeats a command that has lost to a note which an earlier run of the gateway had sent.
func (tr *trial) send(frame string) *epptest.Reply {
	reply := must(tr.session.Send(frame))
	if strings.Contains(reply.Get("msg"), "somebody else wrote") {
		return must(tr.session.Send(frame))
	}
	return reply
}

func (tr *trial) command(code int, frame string) {
	tr.Helper()
	if reply := tr.send(frame); reply.Code != code {
		tr.Fatalf("got %d and not %d: %s\nfor %s", reply.Code, code, reply.Get("msg"), frame)
	}
}

func (tr *trial) delete(name string) {
	code := 1000
	if user := tr.domains[tr.names[1]]; slices.Contains(tr.domains[name].statuses, "clientDeleteProhibited") {
		code = 2304
	} else if user != nil && slices.Contains(user.servers, "ns."+name) {
		code = 2305
	}
	if tr.command(code, domain("delete", name, "")); code == 1000 {
		tr.forget(name)
	}
}

// forget ends a domain. If only its plan has been released, the customer releases the name.
func (tr *trial) forget(name string) {
	if tr.domains[name].plan != "" {
		must(tr.reader.Release(tr.Context(), tr.record(name), tr.customer))
	}
	delete(tr.domains, name)
}

// redeem does what "ark redeem --keep-registrar" does, unless that has been done.
func (tr *trial) redeem(name string) {
	d := tr.domains[name]
	if d.plan != "" {
		return
	}
	tr.command(1000, domain("update", name, chg(withCode)))
	d.plan = handover.NewPlan(name)
	last, code := tr.record(name), must(handover.CodeKey(tr.cluster.Genesis.ID(), name, strongCode))
	writer := &owner.Writer{Registry: tr.reader}
	must(writer.Do(tr.Context(), owner.Change{
		Verb: owner.Claim, Name: d.plan, Owner: record.Sole(tr.cfg.Key.Public()), Data: last.Data, Memo: last.Memo, Keys: []record.Signer{tr.cfg.Key},
	}))
	must(writer.Do(tr.Context(), owner.Change{
		Verb: owner.Transfer, Name: name, Owner: record.Sole(tr.customer.Public()), From: last.Version, Keys: []record.Signer{code},
		Revise: func(*record.Record) ([]byte, error) {
			return zone.WithInclude(nil, zone.Include{Name: d.plan, Since: 1}), nil
		},
	}))
}

func (tr *trial) compare(name string) {
	d := tr.domains[name]
	if d == nil {
		tr.want(2303, domain("info", name, ""))
		return
	}
	info := tr.want(1000, domain("info", name, ""))
	got := *d
	got.statuses = regexp.MustCompile(`client\w+`).FindAllString(info.Get("status@s"), -1)
	got.servers = slices.Sorted(strings.FieldsSeq(info.Get("hostObj")))
	got.hasLockedHost = strings.Contains(tr.send(host("info", "locked."+name, "")).Get("status@s"), "client")
	if info.Get("registrant") != "" || !d.mayLackRegistrant {
		got.registrant = info.Get("registrant")
	}
	if fmt.Sprint(got) != fmt.Sprint(*d) {
		tr.Fatalf("%s is %+v and not %+v", name, got, *d)
	}
	var served []string
	for _, server := range d.servers {
		if !slices.Contains(d.statuses, "clientHold") {
			served = append(served, name+". NS "+server+".")
		}
	}
	tr.wantServed(name, served...)
}

// setOutside changes a name's records as another program would, and removes its note or puts an old one in its place.
func (tr *trial) setOutside(name string, change func([]byte) []byte) {
	name = cmp.Or(tr.domains[name].plan, name)
	tr.notes = append(tr.notes, regexp.MustCompile(`; epp .*\n`).Find(tr.record(name).Data))
	old := pick(tr, nil, pick(tr, tr.notes...))
	tr.writeOutside(name, func(r *record.Record) error {
		_, err := tr.reader.Set(tr.Context(), r, slices.Concat(old, change(handover.WithoutNotes(r.Data))), tr.cfg.Key)
		return err
	})
}

func (tr *trial) moveToNewKey() {
	next, isWatched := record.GenerateKey(), pick(tr, false, true)
	for _, name := range tr.names {
		if tr.domains[name] == nil {
			continue
		}
		tr.writeOutside(cmp.Or(tr.domains[name].plan, name), func(r *record.Record) error {
			_, err := tr.reader.Transfer(tr.Context(), r, record.Sole(next.Public()), tr.cfg.Key)
			return err
		})
		if isWatched {
			tr.want(2201, domain("update", name, ""))
		}
	}
	tr.restart(func() { tr.cfg.Key = next })
}

// writeOutside makes a write after a name's newest version, and again if the gateway has written a note first.
func (r *registrar) writeOutside(name string, write func(*record.Record) error) {
	err := write(r.record(name))
	for errors.As(err, new(*client.LostError)) {
		err = write(r.record(name))
	}
	must(0, err)
}

func (r *registrar) release(last *record.Record) error {
	_, err := r.reader.Release(r.Context(), last, r.cfg.Key)
	return err
}
