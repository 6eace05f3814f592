// Endorse rewrites the survey of a halted operator, so that it endorses two saved writes, or a rival of each. A rescue by an older
// release freezes a slot in which two surveys endorse rivals. The script "live" builds this program in that release's source tree.
//
//	endorse PARTY saved|rivals
//
// It prints the new halt code.
package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func main() {
	party, lies := os.Args[1], os.Args[2] == "rivals"
	registry := must(roster.ParseGenesis(must(os.ReadFile("genesis.json")))).ID()
	var file struct {
		Format string `json:"format"`
		Survey []byte `json:"survey"`
	}
	var survey rescue.Survey
	must(0, json.Unmarshal(must(os.ReadFile(party+".survey")), &file))
	must(0, codec.Decode(file.Survey, &survey))

	saved := func(path string) *record.Record { return must(certfile.Parse(path)).Certificates[0].Record }
	claim, update := saved("frozen-claim.cert"), saved("frozen-update.cert")
	if lies {
		thief, owner := must(keyfile.Read("thief/owner.key")), must(keyfile.Read("unlucky/owner.key"))
		claim = must(record.Content{Name: claim.Name, Version: 1, Owner: record.Sole(thief.Public())}.Sign(registry, nil, thief))
		rival := update.Content
		rival.Data = []byte("@ TXT rival\n")
		update = must(rival.Sign(registry, saved("frozen-update-1.cert"), owner))
	}
	survey.Won = []*record.Record{claim, update}
	survey.Sign(registry, must(keyfile.Read(party+"/operator.key")))

	file.Survey = codec.Append(nil, &survey)
	must(0, os.WriteFile(party+".survey", must(json.Marshal(file)), 0o644))
	must(0, members.Halt(must(disk.OpenDir(party+"/data")), members.HaltNote{Nonce: survey.Nonce, Survey: survey.Digest()}))
	fmt.Println("--halt-code", rescue.HaltCode(survey.Digest()))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
