package compose

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

// Some providers choose among records for each query, and their exports say so only in comments. Here every record is served to everybody,
// so an import that ignored those comments would send visitors to a server that is switched off, or is on standby.

// A routing is what a provider's comment says of when a record is served. The zero routing means always.
type routing struct {
	policy  string // Route 53's, such as WEIGHTED
	set     string // its identifier: the records of one set are served together
	weight  string
	standby bool // it is served only if the other sets are gone
	proxied bool // Cloudflare answers with its own addresses in place of it
}

var routingField = regexp.MustCompile(`(\w+)=(?:"([^"]*)"|(\S+))`)

func routingOf(comments [][]byte) (r routing) {
	for _, comment := range comments {
		r.proxied = r.proxied || bytes.Contains(comment, []byte("cf-proxied:true"))
		if !bytes.HasPrefix(bytes.TrimLeft(comment, "; \t"), []byte("AWS ")) {
			continue
		}
		for _, field := range routingField.FindAllStringSubmatch(string(comment), -1) {
			switch value := field[2] + field[3]; strings.ToLower(field[1]) {
			case "routing":
				r.policy = strings.ToUpper(value)
			case "identifier":
				r.set = value
			case "weight":
				r.weight, r.standby = value, value == "0"
			case "failover":
				r.standby = strings.EqualFold(value, "SECONDARY")
			}
		}
	}
	return r
}

var errRouted = errors.New("the provider chose among these records for each query, and here all would be served to everybody. " +
	`Keep the lines that are to be served, and delete their "; AWS" comments`)

// chooseAmongRouted leaves out the records that the provider held in reserve. If the provider gave different askers
// different records, no fixed choice can do the same, so those are reported as omissions.
func (im *importer) chooseAmongRouted() {
	all := im.moved
	im.moved = nil
	for _, m := range all {
		var live []movedRecord // A record on standby is served only if its RRset has none of these.
		if m.routing.policy != "" {
			live = slices.DeleteFunc(slices.Clone(all), func(o movedRecord) bool { return o.routing.standby || !zone.SameSet(o.rr, m.rr) })
		}
		isEven := m.routing.policy == "" || m.routing.policy == "MULTIVALUE" || m.routing.policy == "WEIGHTED"
		differs := func(o movedRecord) bool {
			return o.routing.set != m.routing.set && (!isEven || o.routing.weight != m.routing.weight) && !zone.SameRecord(o.rr, m.rr)
		}
		switch {
		case m.routing.standby && len(live) > 0:
			im.Notes = append(im.Notes, fmt.Sprintf("line %d: left out `%s`, which the provider held in reserve and did not serve", m.from.Line, m.from.Entry))
		case slices.ContainsFunc(live, differs):
			im.omit(m.from, errRouted)
		case !slices.ContainsFunc(im.moved, func(o movedRecord) bool { return zone.SameRecord(o.rr, m.rr) }):
			im.moved = append(im.moved, m)
		}
	}
}
