package epp

import (
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A transfer is a move of a name to or from this gateway. It takes effect at once, so there is nothing to approve, reject or cancel.
type transfer struct {
	Name string    `json:"name"`
	From string    `json:"from"`
	To   string    `json:"to"`
	At   time.Time `json:"at"`

	Expires time.Time `json:"expires,omitzero"` // of a name that has come here
}

func (t transfer) node() *node { return t.nodeAs("serverApproved") }

func (t transfer) nodeAs(status string) *node {
	return element("domain:trnData", leaf("name", t.Name), leaf("trStatus", status),
		leaf("reID", t.To), date("reDate", t.At), leaf("acID", t.From), date("acDate", t.At), date("exDate", t.Expires))
}

// readAuthInfo returns the password in a field's <authInfo>. It is empty for a <null>.
func readAuthInfo(parent *field) (code string, given bool) {
	f := parent.maybe("authInfo")
	if ext := f.maybe("ext"); ext.present {
		ext.reject(unimplementedOption, "is not taken: give <pw>")
	}
	f.ignore("null")
	f.maybe("pw").text(0, 255)
	return strings.TrimSpace(string(f.maybe("pw").content)), f.present
}

// readCode is readAuthInfo for a domain. A password with another object's roid is a contact's, which cannot sign for a name.
func readCode(parent *field, name string) (code string, given bool) {
	pw := parent.maybe("authInfo").maybe("pw")
	if roid := pw.attr("roid"); roid != "" && !strings.HasPrefix(roid, roidStem(name)) {
		pw.reject(badAuthInfo, "is that of the object %s, and only the domain's own transfer code counts", roid)
	}
	return readAuthInfo(parent)
}

func (s *Server) checkCode(code string) error {
	if err := handover.CheckCode(code); err == nil || !s.cfg.RandomCodes {
		return err
	}
	return handover.CheckRandomCode(code)
}

// setCode gives a domain a transfer code, or none if it is empty.
func (c *command) setCode(d *domain, code string) error {
	if d.Code, d.Shown, d.MayBeSpare = nil, (shownCode{}), false; code == "" {
		return nil
	}
	if err := c.checkCode(code); err != nil {
		return refuse(badAuthInfo, "%v", err)
	}
	key, err := handover.CodeKey(c.registry(), d.Name, code)
	if d.Code = new(key.Public()); c.cfg.ShowCodes {
		d.Shown = shownCode{code, d.Code.String()}
	}
	return err
}

// codeKey returns the key of a name's transfer code, if that is the code.
func (c *command) codeKey(v *view, code string) (record.PrivateKey, error) {
	key, err := handover.CodeKey(c.registry(), v.name, code)
	if err != nil {
		return key, err
	}
	isLockedHere := v.domain != nil && v.domain.Code != nil && *v.domain.Code == key.Public()
	if !isLockedHere && !v.record().Owner.CanSign([]record.PublicKey{key.Public()}) {
		return key, refuse(badAuthInfo, "that is not the transfer code of %s, or its registrar prohibits a transfer", v.name)
	}
	return key, nil
}

func (c *command) transferDomain() (*reply, error) {
	op, name := c.verb.choice("op", "", "request", "query", "approve", "reject", "cancel"), c.object.one("name").domainName()
	code, _ := readCode(c.object, name)
	months := c.object.maybe("period").months(0)
	switch err := c.check(); {
	case err != nil:
		return nil, err
	case op == "request" && code == "":
		return nil, refuse(missingParameter, "a transfer needs the code in <authInfo>")
	case op == "request":
		return c.write(subject{Name: name}, func(v *view) (*write, error) { return c.gain(v, code, months) })
	}
	switch v, pending, err := c.query(name); {
	case err != nil:
		return nil, err
	case pending == nil && v.record().Free():
		return nil, v.refuseStranger()
	case pending != nil && pending.Transfer != nil && op == "query":
		return done(pending.Transfer.nodeAs("pending")), nil
	case pending != nil && pending.Transfer != nil:
		return nil, refuse(statusProhibits, "the transfer waits only for the registry, and <poll> will bring its outcome")
	}
	last, err := fetch[transfer](c.store, transfers.of(name))
	if err != nil {
		return nil, err
	} else if op != "query" || last == nil {
		return nil, refuse(notPendingTransfer, "a transfer takes effect as soon as it is requested")
	}
	return done(last.node()), nil
}

// gain has the key of a transfer code hand a name to the registrar.
func (c *command) gain(v *view, code string, months int) (*write, error) {
	if v.record().Free() {
		return nil, v.refuseStranger()
	} else if v.domain != nil && v.domain.Owned {
		return nil, refuse(notTransferable, "%s is at this registrar already", v.name)
	}
	key, err := c.codeKey(v, code)
	if err != nil {
		return nil, err
	}
	// The losing registrar must keep no say in the name, so the records that it includes become the name's own.
	served, err := c.includes.Serve(c.ctx, v.record())
	if err != nil {
		return nil, err
	}
	records := served.Records
	data, err := compose.Absorbed(v.record().Data, served)
	if err != nil {
		return nil, refuse(againstPolicy, "%v", err)
	}
	d, err := c.domainFrom(v.kept(), v.name, records)
	if err == nil && v.kept() == nil {
		d.ROID, err = c.findROID(c.ctx, v.record())
	}
	if err != nil {
		return nil, err
	}
	d.Owned, d.Transferred, d.Plan, d.PlanDigest = true, c.now, "", record.Digest{}
	d.Expires = d.expiry(c.now).AddDate(0, months, 0)
	d.Version, d.Code, d.MayBeSpare = v.record().Version, nil, false
	d.learn(records)
	d.learnTenures(v.record(), served.Inclusion.Manager())
	change := changeAfter(v.found, owner.Transfer, c.ownerFor(d), handover.WithoutNotes(data))
	change.Memo, change.CodeSeed = nil, new(key.Seed())
	if err := c.addNote(change, &domain{HasOldNote: v.plan != nil}, d, v.record()); err != nil {
		return nil, err
	}
	gained := &transfer{Name: v.name, From: idOf(v.record().Owner), To: c.account.ID, At: c.now, Expires: d.Expires}
	return &write{Change: change, After: d, Transfer: gained, Reply: done(gained.node())}, nil
}
