package tlog

import (
	"crypto/rand"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

func TestNoWitnessSpoilsTheCheckpointForReadersOfTheOthers(t *testing.T) {
	c := inproc.Start(t, inproc.Options{}).Client()
	private, public, _ := note.GenerateKey(rand.Reader, "honest.example")
	lineFor := func(text string) string {
		return strings.TrimPrefix(string(must(note.Sign(&note.Note{Text: text}, must(note.NewSigner(private))))), text+"\n")
	}
	honest := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.WriteString(w, lineFor(strings.Split(string(must(io.ReadAll(r.Body))), "\n\n")[1]+"\n"))
	}))
	defer honest.Close()
	for reply, signatures := range map[string]int{
		"— liar.example " + strings.Repeat("A", 102) + "\n":      2,
		"x\n\n— liar.example " + strings.Repeat("A", 104) + "\n": 2,
		"":                        2,
		lineFor("another text\n"): 1,
	} {
		liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, reply) }))
		defer liar.Close()
		log := new(strings.Builder)
		p := New(Config{Registry: empty{c}, Key: record.GenerateKey(), Witnesses: []string{liar.URL, honest.URL}, Log: slog.New(slog.NewTextHandler(log, nil))})
		must(0, p.publish(t.Context(), 0))
		_, mirror := p.keyOf(0)
		opened, err := note.Open(*p.shards[0].signed.Load(), note.VerifierList(must(note.NewVerifier(mirror)), must(note.NewVerifier(public))))
		if err != nil || len(opened.Sigs) != signatures || !strings.Contains(log.String(), liar.URL) {
			t.Errorf("after %q a reader gets %v, %v, and the log says: %s", reply, opened, err, log)
		}
	}
}
