package serve

import (
	"errors"
	"io/fs"
	"net/http"
	"path/filepath"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/tlog"
)

// publishEvery is about how often public witnesses are willing to sign.
const publishEvery = 10 * time.Second

// publishLog serves the ledger as a transparency log, and submits it to the witnesses. Its key is made at the first start.
func (m *mirrorServer) publishLog(s *service, c *client.Client, site *http.ServeMux) error {
	if m.http == "" && len(m.witnesses) == 0 {
		return nil
	}
	path := filepath.Join(m.data, "tlog.key")
	key, err := keyfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = keyfile.Generate(path)
	}
	if err != nil {
		return err
	}
	publisher := tlog.New(tlog.Config{Registry: c, Key: key, Witnesses: m.witnesses, Every: publishEvery, Log: s.log})
	publisher.Handle(site)
	s.tasks.Go(func() error { publisher.Run(s.ctx); return nil })
	return nil
}
