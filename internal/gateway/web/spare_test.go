package web_test

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestASpareKeyThatIsAddedInThePageCanSignAlone(t *testing.T) {
	o, spare := newOwner(t, openBrowser(t)), record.GenerateKey()
	paste := func(keys string) {
		o.fill("recipient", keys)
		o.eval(`recipient.dispatchEvent(new Event('input'))`)
	}
	o.claimElsewhere("shop", "")
	o.open("https://shop.ark/")
	two := o.key.Public().Checksummed() + "\n" + spare.Public().Checksummed()
	paste(two + "\n" + record.GenerateKey().Public().Checksummed())
	o.tap("#review-transfer")
	o.match("#review[open]", `(?s)Any 2 of these 3.*survives the loss or the theft`)
	o.decline()
	paste(two)
	o.agree("#review-transfer", `(?s)Any 1 of these 2.*can take it alone`)
	o.outcome("Transferred")
	saved(t)(o.other.Set(t.Context(), o.newest("shop"), []byte("@ A 192.0.2.1\n"), spare))

	o.claimElsewhere("other", "")
	o.open("other")
	o.fill("threshold", "2")
	paste(two)
	o.tap("#review-transfer")
	o.match("#review[open]", `(?s)Any 2 of these 2.*lost for good`)
	o.decline()

	longest := strings.Repeat("w", 63)
	o.resize(360, 740)
	o.tap("#to-lookup")
	o.lookUp("https://"+longest+".ark/", "#result .verdict", "Free")
	o.fitsTheScreen()
}
