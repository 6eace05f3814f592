package epp

import (
	"crypto/rand"
	"errors"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
)

// Software from before RFC 9154 reads a customer's transfer code from <info>, and cannot set one that is safe here. Under
// Config.ShowCodes the gateway therefore draws the code itself, and keeps its text.

// A shownCode is the text of a transfer code, with its key. Another program may have replaced that key since.
type shownCode struct {
	Text string `json:"text"`
	Key  string `json:"key"`
}

// codeToShow returns "" unless the gateway knows the domain's code, and may show it.
func (s *Server) codeToShow(d *domain) string {
	if !s.cfg.ShowCodes || d.Code == nil || d.Shown.Key != d.Code.String() {
		return ""
	}
	return d.Shown.Text
}

// lacksCode reports whether <info> must first give a domain, which may be nil, a code.
func (s *Server) lacksCode(d *domain) bool {
	return s.cfg.ShowCodes && d != nil && d.Owned && d.Code == nil && !d.has(clientUpdateProhibited)
}

// drawCode gives a domain a code if it lacks one. It leaves the receipt of the last command that changed the domain as it is.
// began says that a write has been started, which goes on even after an error.
func (c *command) drawCode(name string) (began bool, _ error) {
	turn, err := c.take(c.ctx, name)
	if err != nil {
		return false, err
	}
	w, err := c.beginDrawing(name)
	if w == nil || w.Change == nil || err != nil {
		return false, errors.Join(err, turn.Close())
	}
	err = c.awaitUnasked(c.ctx, turn, w)
	return err == nil || c.ctx.Err() != nil, err
}

func (c *command) beginDrawing(name string) (*write, error) {
	v, err := c.refresh(c.ctx, name)
	if err != nil || !c.lacksCode(v.domain) {
		return nil, err
	}
	w := &write{subject: subject{Name: name}, After: v.domain.clone(), ID: transaction{Server: rand.Text()}, Reply: done(nil), Unasked: true}
	if err := c.setCode(w.After, handover.NewCode()); err != nil {
		return nil, err
	}
	if w.Change, err = c.changeFor(v, w.After, !w.After.has(clientTransferProhibited)); err != nil {
		return nil, err
	}
	if w.Change != nil {
		if err := c.pin(w.Change, w.After); err != nil {
			return nil, err
		}
	}
	return w, c.enter(w, v)
}
