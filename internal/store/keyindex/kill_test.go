package keyindex

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// The store has no write-ahead log. Whenever its process is killed, it must hold exactly the pages that its mark says.
func TestAKillLeavesTheIndexOfItsMark(t *testing.T) {
	const variable, perPage, pagesPerSave = "ARK_TEST_KEYINDEX_WRITER", 50, 7
	if dir := os.Getenv(variable); dir != "" {
		g, s := ledgertest.New(t, 1), must(openStore(t.Context(), dir))
		for {
			b, page := s.newBatch(), int(s.mark.Pages)
			for _, r := range g.Unsigned(page*perPage, (page+1)*perPage, 0) {
				b.add(r, nil)
			}
			g.Must(s.commit(b, ledger.Mark{Pages: s.mark.Pages + 1}))
			if s.mark.Pages%pagesPerSave == 0 {
				s.save()
			}
			fmt.Println(s.mark.Pages) // This ends the writer if its parent has gone.
		}
	}
	dir, saved := t.TempDir(), uint64(0)
	for round := range pagesPerSave {
		writer := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		writer.Env = append(os.Environ(), variable+"="+dir)
		lines := bufio.NewScanner(must(writer.StdoutPipe()))
		must(0, writer.Start())
		for range pagesPerSave + round {
			lines.Scan()
		}
		_ = writer.Process.Kill()
		_ = writer.Wait()

		s := must(openStore(t.Context(), dir))
		names, _, err := s.names(alice.Public(), false, "", 1<<30)
		if s.close(); err != nil || s.mark.Pages <= saved || len(names) != int(s.mark.Pages)*perPage {
			t.Fatalf("%d names at page %d, which was %d before: %v", len(names), s.mark.Pages, saved, err)
		}
		saved = s.mark.Pages
	}
}
