package epp

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/record"
)

// A command is one frame of a session. Its handler reads all the fields that it knows, calls check, and only then acts.
type command struct {
	*session
	*document
	ctx      context.Context
	cancel   context.CancelFunc // of ctx
	hasFeeds bool               // awaitFeeds has succeeded
	now      time.Time
	id       transaction
	// fingerprint identifies the command, so that one which is sent again can be recognised. It is zero if the command
	// has no clTRID.
	fingerprint record.Digest

	verb, object, extension *field // as <create>, <domain:create> and <extension>
}

type handler func(*command) (*reply, error)

var sessionHandlers = map[string]handler{"login": (*command).login, "logout": (*command).logout, "poll": (*command).poll}

var objectHandlers = map[string]map[string]handler{
	domainSpace: {
		"check": (*command).checkDomains, "info": (*command).showDomain, "create": (*command).createDomain, "update": (*command).updateDomain,
		"delete": (*command).deleteDomain, "renew": (*command).renewDomain, "transfer": (*command).transferDomain,
	},
	hostSpace: {
		"check": (*command).checkHosts, "info": (*command).showHost, "create": (*command).createHost, "update": (*command).updateHost,
		"delete": (*command).deleteHost,
	},
	contactSpace: {
		"check": (*command).checkContacts, "info": (*command).showContact, "create": (*command).createContact, "update": (*command).updateContact,
		"delete": (*command).deleteContact,
	},
}

// errHello stands for the one request that has a greeting in place of a reply.
var errHello = errors.New("hello")

func (c *command) run(frame []byte) (_ *reply, err error) {
	if c.document, err = parse(frame); err != nil {
		return nil, err
	}
	if c.root.maybe("hello").present {
		return nil, cmp.Or(c.check(), errHello)
	}
	body := c.root.maybe("command")
	if !body.present {
		return nil, refuse(syntaxError, "<epp> needs <hello> or <command>")
	}
	if id := body.maybe("clTRID"); id.token() != "" {
		c.id.Client, c.fingerprint = id.text(3, 64), record.Sum(frame)
	}
	c.verb, c.extension = body.first(), body.maybe("extension")
	handle, err := c.route()
	if err = cmp.Or(c.fault, err); err != nil {
		return nil, err
	}
	return handle(c)
}

func (c *command) route() (handler, error) {
	verb := c.verb.name.Local
	switch {
	case c.verb.name.Space != eppSpace || sessionHandlers[verb] == nil && objectHandlers[domainSpace][verb] == nil:
		return nil, refuse(unknownCommand, "%v is not a command", c.verb)
	case !c.isLoggedIn && verb != "login":
		return nil, refuse(useError, "log in first")
	case sessionHandlers[verb] != nil:
		return sessionHandlers[verb], nil
	}
	c.object = c.verb.first()
	switch space := c.object.name.Space; {
	case objectHandlers[space] == nil:
		return nil, refuse(unimplementedObject, "there are no objects of %q", space)
	case c.object.name != xml.Name{Space: space, Local: verb}:
		return nil, refuse(syntaxError, "%v is not expected in %v", c.object, c.verb)
	case objectHandlers[space][verb] == nil:
		return nil, refuse(unimplementedCommand, "%v is only for domains: contacts and hosts stay at this gateway until they are deleted", c.verb)
	default:
		return objectHandlers[space][verb], nil
	}
}

// maxChecked bounds the objects in one check.
const maxChecked = 100

// toCheck returns the names or ids in a check.
func (c *command) toCheck(tag string, least, most int) ([]string, error) {
	c.object.requireSome(tag, maxChecked)
	asked := each(c.object.all(tag), func(f *field) string { return f.text(least, most) })
	return asked, c.check()
}

// checked returns the reply to a check, given why each object is not available, or "" if it is. A reason has 32 characters at most.
func checked(prefix, tag string, asked, reasons []string) *reply {
	data := element(prefix + ":chkData")
	for i, name := range asked {
		data.add(element("cd", leaf(tag, name).with("avail", flag(reasons[i] == "")), optional("reason", reasons[i])))
	}
	return done(data)
}

// edited returns a set with some items removed, and then others added. It refuses to remove an item that is not there.
// That is most likely a typing mistake, which would leave in place what was meant to go.
func edited[T comparable](items, removed, added []T) ([]T, error) {
	for _, item := range removed {
		if !slices.Contains(items, item) {
			return nil, refuse(againstPolicy, "%v cannot be removed, since it is not there", item)
		}
	}
	items = without(items, removed)
	for _, item := range added {
		if !slices.Contains(items, item) {
			items = append(items, item)
		}
	}
	if len(added) > 0 && len(items) > maxItems {
		return nil, refuse(againstPolicy, "with %v there would be more than %d of its kind", added[len(added)-1], maxItems)
	}
	return items, nil
}

// maxItems bounds a domain's name servers, DS records and contacts, and a host's addresses.
const maxItems = 13
