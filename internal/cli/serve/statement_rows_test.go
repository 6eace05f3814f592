package serve

import (
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
)

func TestAStatementsRowsEndWhereTheirCountsDo(t *testing.T) {
	var out, notes strings.Builder
	a := &App{Home: &home.Home{Shell: &shell.Shell{Stdout: &out, Stderr: &notes}}}
	from := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	whole := statementView{Shard: new(0), From: from, To: from.AddDate(0, 1, 0), Sponsors: []statementLine{{"acme", "a", 3, 3, 4}}}
	behind, empty := whole, whole
	behind.Shard, behind.AsOf = new(1), from.Add(90*time.Minute)
	empty.Shard, empty.AsOf, empty.Sponsors = new(2), from.Add(-time.Hour), nil
	a.printStatementRows([]statementView{whole, behind, empty})
	const want = "from,to,shard,sponsor,key,claims,units\n" +
		"2030-01-01T00:00:00Z,2030-02-01T00:00:00Z,0,acme,a,3,4\n2030-01-01T00:00:00Z,2030-01-01T01:30:00Z,1,acme,a,3,4\n"
	if out.String() != want || !strings.Contains(notes.String(), "shard 2 are as of 2029-12-31") {
		t.Errorf("it prints:\n%s%s", &out, &notes)
	}
}
