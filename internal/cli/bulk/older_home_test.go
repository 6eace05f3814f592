package bulk

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

// The files have the names and the contents that release 691265f4 gives them.
func TestAnOlderHomesUnfinishedJobAndPendingWritesAreSettled(t *testing.T) {
	u := clitest.NewUser(t)
	ctx, c, key := t.Context(), u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
	sign := func(name string, from *record.Record, data string) *record.Record {
		next := record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}
		if from != nil {
			next = clitest.Must(client.DraftSet(from, []byte(data)))
		}
		return clitest.Must(next.Sign(c.Verifier().ID(), from, key))
	}
	save := func(name string, from *record.Record, data string) *record.Record {
		return clitest.Must(c.Save(ctx, sign(name, from, data))).Certified.Record
	}
	h := &home.Home{Dir: u.Dir, Form: namefiles.Packed}
	store := h.Files(c.Verifier())
	leave := func(r *record.Record, names ...string) {
		for _, file := range names {
			text := fmt.Appendf(nil, `{"format":"ark/pending/1","record":%q,"replaces_data":true}`, base64.StdEncoding.EncodeToString(r.Bytes()))
			clitest.Must(0, store.Write(r.Name, file, text))
		}
	}
	clitest.Must(0, home.WriteNote(h.RegistryPath(c.Verifier(), "bulk", "189f40034be7a199f1fa9891668ee3ab"), "ark/job/1", []byte("j\n")))
	save("done.ark", save("done.ark", save("done.ark", nil, ""), "; bulk\n"), "; later\n")
	clitest.Must(0, store.Write("done.ark", "1234b315a432e335a0dbb054.row", []byte(`{"format":"ark/row/1","result":"saved","version":2}`)))
	leave(sign("shop.ark", save("shop.ark", nil, ""), "; bulk\n"), "bada72698064d204133e3f030c042c40.request", "pending")
	leave(save("untold.ark", save("untold.ark", nil, ""), "; locked\n"), "2.untold")
	leave(sign("fresh.ark", nil, ""), "pending")
	clitest.Must(0, store.Write("drafted.ark", "wanted", []byte("ark/wanted/1\n")))
	store.Close()

	wantText(t, run(u, exit.OK, "set", "name,data\ndone,; bulk\nshop,; bulk\n", "--resume", "j", "--force"), "done.ark,superseded,2", "shop.ark,saved,2")
	wantText(t, u.Want(exit.OK, "set", "untold", "; locked", "--from", "1"), "Saved: untold.ark version 2")
	wantText(t, u.Want(exit.OK, "claim", "fresh"), "Saved: fresh.ark version 1")
	wantText(t, u.Want(exit.OK, "list"), "drafted.ark", "fresh.ark", "shop.ark")
}

// Release 691265f4 has run the row "; a" in job j, and then a row that has saved "; b".
func TestNoRowOfAnOlderHomesJobIsWrittenAgain(t *testing.T) {
	u := clitest.NewUser(t)
	ctx, c, key := t.Context(), u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
	h := &home.Home{Dir: u.Dir}
	runOlder := func(from *record.Record, job, cell, data string, killed bool) *record.Record {
		saved := clitest.Must(c.Set(ctx, from, []byte(data), key)).Certified
		fingerprint := sha256.Sum256(fmt.Appendf(nil, "set %s 0 0 [] %s\n", from.Name, cell))
		hash := sha256.Sum256(fmt.Appendf(nil, "%s %x", job, fingerprint))
		file, text := fmt.Sprintf("%.12x.row", hash), fmt.Sprintf(`{"format":"ark/row/1","result":"saved","version":%d}`, saved.Record.Version)
		if killed {
			file, text = fmt.Sprintf("%.16x.request", hash), fmt.Sprintf(`{"format":"ark/pending/1","record":%q}`, base64.StdEncoding.EncodeToString(saved.Record.Bytes()))
		} else {
			clitest.Must(h.KeepCertificate(c.Verifier(), saved))
		}
		clitest.Must(0, h.Files(c.Verifier()).Write(from.Name, file, []byte(text)))
		clitest.Must(0, files.Replace(h.RegistryPath(c.Verifier(), "bulk", fmt.Sprintf("%.16x", sha256.Sum256([]byte(job)))), []byte("ark/job/1\n"+job+"\n"), 0o644))
		return saved.Record
	}
	for name, test := range map[string]struct {
		job, cell string // of the second row
		killed    int    // which row has no result
	}{
		"same-job":      {"j", "; b", 0},
		"first-killed":  {"j", "; b", 1},
		"second-killed": {"j", "; b", 2},
		"another-job":   {"k", "; b", 0},
		"mended-cell":   {"j", "; b\r\n", 0},
	} {
		claimed := clitest.Must(c.Claim(ctx, name, record.Sole(key.Public()), nil, key)).Certified.Record
		runOlder(runOlder(claimed, "j", "; a", "; a\n", test.killed == 1), test.job, test.cell, "; b\n", test.killed == 2)
		for range 2 {
			wantText(t, run(u, exit.OK, "set", "name,data\n"+name+",; a\n", "--job", "j", "--force"), "superseded,2")
		}
	}
}

func TestAnOlderHomesJobSucceedsAgainOnceItsRowsAreRenewed(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "set", "shop", "; a")
	h, v := &home.Home{Dir: u.Dir}, u.Cluster.Client().Verifier()
	for job, cell := range map[string]string{"kept": "; a", "rivalled": "; b"} {
		hash := sha256.Sum256(fmt.Appendf(nil, "%s %x", job, sha256.Sum256(fmt.Appendf(nil, "set shop.ark 0 0 [] %s\n", cell))))
		clitest.Must(0, h.Files(v).Write("shop.ark", fmt.Sprintf("%.12x.row", hash), []byte(`{"format":"ark/row/1","result":"saved","version":2}`)))
		clitest.Must(0, home.WriteNote(h.RegistryPath(v, "bulk", fmt.Sprintf("%.16x", sha256.Sum256([]byte(job)))), "ark/job/1", []byte(job+"\n")))
	}
	u.Cluster.Rescue(0, 1, 2, 3)
	dnstest.Eventually(t, "the certificates are renewed", func() bool { code, _ := u.Ark("renew"); return code == exit.OK })
	wantText(t, run(u, exit.OK, "set", "name,data\nshop,; a\n", "--job", "kept"), "shop.ark,saved,2")
	wantText(t, run(u, exit.OK, "set", "name,data\nshop,; b\n", "--job", "rivalled"), "shop.ark,saved,3") // Version 2 is not its write.
}

// Release 95d457b7 has one file for a job, a command and a name. It has finished one row, and has only begun the other.
func TestARowThatTheLastReleaseHasFinishedIsNotWrittenAgain(t *testing.T) {
	u := clitest.NewUser(t)
	h, v := &home.Home{Dir: u.Dir}, u.Cluster.Client().Verifier()
	clitest.Must(0, home.WriteNote(h.RegistryPath(v, "bulk", "189f40034be7a199f1fa9891668ee3ab"), "ark/job/1", []byte("j\n")))
	for name, fields := range map[string]string{"done.ark": `"result":"saved","version":2`, "begun.ark": `"open":true`} {
		u.Want(exit.OK, "claim", name)
		u.Want(exit.OK, "set", name, "; a")
		u.Want(exit.OK, "set", name, "; later")
		text := fmt.Appendf(nil, `{"format":"ark/row/1","fingerprint":"%x",%s}`, sha256.Sum256([]byte("set "+name+" 0 0 [] ; a\n")), fields)
		clitest.Must(0, h.Files(v).Write(name, fmt.Sprintf("%.12x.row", sha256.Sum256([]byte("j set"))), text))
	}
	for range 2 {
		wantText(t, run(u, exit.OK, "set", "name,data\ndone,; a\nbegun,; a\n", "--resume", "j"), "done.ark,superseded,2", "begun.ark,saved,4")
	}
	if left := clitest.Must(h.Files(v).Scan("*.row")); len(left) > 0 {
		t.Errorf("%v is not converted", left)
	}
}
