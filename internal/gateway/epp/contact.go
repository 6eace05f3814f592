package epp

import (
	"cmp"
	"maps"
	"net/mail"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A contact is a person or a firm (RFC 5733). Nothing of it, not even its id, ever goes into a record.
type contact struct {
	object
	Postal   map[string]postalInfo `json:"postal"` // by type, "int" or "loc"
	Voice    phone                 `json:"voice,omitzero"`
	Fax      phone                 `json:"fax,omitzero"`
	Email    string                `json:"email"`
	Disclose *node                 `json:"disclose,omitempty"` // is only handed back, since the gateway discloses nothing
}

type postalInfo struct {
	Name    string  `json:"name"`
	Org     string  `json:"org,omitempty"`
	Address address `json:"address"`
}

type address struct {
	Streets  []string `json:"streets,omitempty"`
	City     string   `json:"city"`
	Province string   `json:"province,omitempty"`
	Postcode string   `json:"postcode,omitempty"`
	Country  string   `json:"country"`
}

type phone struct {
	Number    string `json:"number"`
	Extension string `json:"extension,omitempty"`
}

var (
	phoneNumber = regexp.MustCompile(`^(\+[0-9]{1,3}\.[0-9]{1,14})?$`)
	countryCode = regexp.MustCompile(`^[A-Za-z]{2}$`)
)

func (f *field) contactID() string { return f.text(3, 16) }

// readDetails returns a function that gives a contact the details in a <create> or a <chg>, and leaves its others as they are.
func readDetails(parent *field) func(*contact) error {
	var edits []func(*contact)
	ifGiven := func(f *field, edit func(*contact)) {
		if f.present {
			edits = append(edits, edit)
		}
	}
	var kinds []string
	for _, f := range parent.all("postalInfo") {
		kind := f.choice("type", "", "int", "loc")
		if slices.Contains(kinds, kind) {
			f.reject(syntaxError, "of the type %s is given twice", kind)
		}
		kinds = append(kinds, kind)
		edit := readPostalInfo(f, kind)
		ifGiven(f, func(to *contact) { to.Postal[kind] = edit(to.Postal[kind]) })
	}
	voice, fax, email, disclose := readPhone(parent.maybe("voice")), readPhone(parent.maybe("fax")), readEmail(parent.maybe("email")), readDisclose(parent.maybe("disclose"))
	ifGiven(parent.maybe("voice"), func(to *contact) { to.Voice = voice })
	ifGiven(parent.maybe("fax"), func(to *contact) { to.Fax = fax })
	ifGiven(parent.maybe("email"), func(to *contact) { to.Email = email })
	ifGiven(parent.maybe("disclose"), func(to *contact) { to.Disclose = disclose })
	readAuthInfo(parent) // No other registrar can reach a contact, so its password has no use, and is not kept.

	return func(to *contact) error {
		for _, edit := range edits {
			edit(to)
		}
		for kind, p := range to.Postal {
			if p.Name == "" || p.Address.City == "" {
				return refuse(missingParameter, "<postalInfo> of the type %s needs <name> and <addr>", kind)
			}
		}
		return nil
	}
}

func readPostalInfo(f *field, kind string) func(postalInfo) postalInfo {
	name, org, addr := f.maybe("name"), f.maybe("org"), f.maybe("addr")
	given := postalInfo{Name: name.line(1, 255), Org: org.line(0, 255), Address: address{
		Streets: each(addr.all("street"), func(f *field) string { return f.line(0, 255) }),
		City:    addr.one("city").line(1, 255), Province: addr.maybe("sp").line(0, 255),
		Postcode: addr.maybe("pc").text(0, 16), Country: addr.one("cc").token(),
	}}
	a := given.Address
	whole := given.Name + given.Org + strings.Join(a.Streets, "") + a.City + a.Province + a.Postcode
	switch {
	case len(a.Streets) > 3:
		addr.reject(syntaxError, "can have at most 3 of <street>")
	case addr.present && !countryCode.MatchString(a.Country):
		addr.reject(badValue, "needs a country code of two letters")
	case kind == "int" && strings.ContainsFunc(whole, func(r rune) bool { return r > unicode.MaxASCII }):
		f.reject(badValue, "of the type int can hold only ASCII: use the type loc")
	}
	return func(p postalInfo) postalInfo {
		if name.present {
			p.Name = given.Name
		}
		if org.present {
			p.Org = given.Org
		}
		if addr.present {
			p.Address = given.Address
		}
		return p
	}
}

func readPhone(f *field) phone {
	p := phone{f.text(0, 17), f.attr("x")}
	if !phoneNumber.MatchString(p.Number) || len(p.Extension) > 16 {
		f.reject(badValue, "must be written as +1.7035555555, and its extension can have 16 characters")
	}
	return p
}

func readEmail(f *field) string {
	email := f.text(1, 254)
	if _, err := mail.ParseAddress("<" + email + ">"); f.present && err != nil {
		f.reject(badValue, "is not an e-mail address")
	}
	return email
}

func readDisclose(f *field) *node {
	n := element("disclose").with("flag", flag(isTrue(f.choice("flag", "", booleans...))))
	for _, tag := range []string{"name", "org", "addr"} {
		kinds := each(f.all(tag), func(f *field) string { return f.choice("type", "", "int", "loc") })
		for _, kind := range slices.Compact(slices.Sorted(slices.Values(kinds))) {
			n.add(element(tag).with("type", kind))
		}
	}
	for _, tag := range []string{"voice", "fax", "email"} {
		if f.maybe(tag).present {
			n.add(element(tag))
		}
	}
	if len(n.Children) == 0 { // RFC 5733, section 2.9, allows no empty one in a reply.
		return nil
	}
	return n
}

func (t *tx) contact(id string) (*contact, error) {
	if found := get[contact](t, contacts.of(id)); found != nil {
		return found, nil
	}
	return nil, refuse(noSuchObject, "there is no contact %s", id)
}

func (c *command) checkContacts() (*reply, error) {
	ids, err := c.toCheck("id", 3, 16)
	if err != nil {
		return nil, err
	}
	reasons := make([]string, len(ids))
	err = c.store.do(func(t *tx) error {
		for i, id := range ids {
			if get[contact](t, contacts.of(id)) != nil {
				reasons[i] = "In use"
			}
		}
		return nil
	})
	return checked("contact", "id", ids, reasons), err
}

func (c *command) showContact() (*reply, error) {
	id := c.object.one("id").contactID()
	readAuthInfo(c.object)
	if err := c.check(); err != nil {
		return nil, err
	}
	data := element("contact:infData", leaf("id", id))
	return done(data), c.store.do(func(t *tx) error {
		found, err := t.contact(id)
		if err != nil {
			return err
		}
		data.add(leaf("roid", found.roid(contacts.of(id)))).add(found.statusNodes(t.user(contactUses.of(id)) != "")...)
		for _, kind := range slices.Sorted(maps.Keys(found.Postal)) {
			data.add(found.Postal[kind].node().with("type", kind))
		}
		data.add(found.Voice.node("voice"), found.Fax.node("fax"), leaf("email", found.Email))
		data.add(found.historyNodes(c.account.ID, undated)...).add(found.Disclose)
		return nil
	})
}

func (p postalInfo) node() *node {
	a := p.Address
	addr := element("addr", each(a.Streets, func(street string) *node { return leaf("street", street) })...)
	addr.add(leaf("city", a.City), optional("sp", a.Province), optional("pc", a.Postcode), leaf("cc", a.Country))
	return element("postalInfo", leaf("name", p.Name), optional("org", p.Org), addr)
}

func (p phone) node(tag string) *node { return optional(tag, p.Number).with("x", p.Extension) }

func (c *command) createContact() (*reply, error) {
	id, fill := c.object.one("id").contactID(), readDetails(c.object)
	c.object.requireSome("postalInfo", 2)
	c.object.one("email")
	if err := c.check(); err != nil {
		return nil, err
	}
	r := done(element("contact:creData", leaf("id", id), date("crDate", c.now)))
	return c.changeLocally(contacts.of(id), r, func(t *tx) error {
		if get[contact](t, contacts.of(id)) != nil {
			return refuse(objectExists, "there is a contact %s already", id)
		}
		created := &contact{object: c.newObject(), Postal: map[string]postalInfo{}}
		err := fill(created)
		t.put(contacts.of(id), created)
		return err
	})
}

func (c *command) updateContact() (*reply, error) {
	id, change := c.object.one("id").contactID(), readDetails(c.object.maybe("chg"))
	statuses := c.readStatusEdit(contactStatuses)
	if err := c.check(); err != nil {
		return nil, err
	}
	return c.changeLocally(contacts.of(id), done(nil), func(t *tx) error {
		found, err := t.contact(id)
		if err != nil {
			return err
		}
		err = cmp.Or(found.update(statuses, c.now), change(found))
		t.put(contacts.of(id), found)
		return err
	})
}

func (c *command) deleteContact() (*reply, error) {
	id := c.object.one("id").contactID()
	if err := c.check(); err != nil {
		return nil, err
	}
	return c.changeLocally(contacts.of(id), done(nil), func(t *tx) error {
		found, err := t.contact(id)
		if err != nil {
			return err
		}
		if user := t.user(contactUses.of(id)); user != "" {
			return refuse(associationProhibits, "%s is a contact of %s", id, user)
		}
		t.remove(contacts.of(id))
		return found.unless(clientDeleteProhibited)
	})
}
