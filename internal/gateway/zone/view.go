package zone

import (
	"fmt"
	"strings"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// A View is what a name serves, as the commands and the HTTP API show it.
type View struct {
	Records []RecordView `json:"records"`
	Include *IncludeView `json:"include,omitempty"`
	Lapsed  []string     `json:"lapsed,omitempty"`
}

// A RecordView is one DNS record. Its value is zone-file text.
type RecordView struct {
	Host  string `json:"host"`
	TTL   uint32 `json:"ttl"`
	Type  string `json:"type"`
	Value string `json:"value"`
}

// An IncludeView is an Inclusion.
type IncludeView struct {
	Include
	Version uint64   `json:"version"` // the included name's newest, or 0
	InForce bool     `json:"in_force"`
	LeftOut []string `json:"left_out,omitempty"`
}

// View returns s for showing.
func (s *Served) View() View {
	view, inclusion := View{Records: []RecordView{}, Lapsed: s.Lapsed}, s.Inclusion
	for _, rr := range s.Records {
		h := rr.Header()
		view.Records = append(view.Records, RecordView{h.Name, h.Ttl, rrtext.TypeName(h.Rrtype), rrtext.ValueOf(rr)})
	}
	if inclusion == nil {
		return view
	}
	view.Include = &IncludeView{Include: inclusion.Include, InForce: inclusion.InForce}
	if inclusion.Record != nil {
		view.Include.Version = inclusion.Record.Version
	}
	if s.LeftOut != nil {
		view.Include.LeftOut = strings.Split(s.LeftOut.Error(), "\n")
	}
	return view
}

// Lines returns the records as lines of a zone file.
func (v View) Lines() (lines []string) {
	for _, r := range v.Records {
		lines = append(lines, fmt.Sprintf("%s %d %s %s", r.Host, r.TTL, r.Type, r.Value))
	}
	return lines
}
