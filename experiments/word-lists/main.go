// Command word-lists asks whether zxcvbn, an estimator of passwords' strength, can tell transfer codes that a person might make up from
// those that are drawn at random. It prints the decimal logarithm of the guesses that each is said to take.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/trustelem/zxcvbn"
)

func strength(code string) float64 { return math.Log10(zxcvbn.PasswordStrength(code, nil).Guesses) }

func main() {
	for _, code := range []string{
		"Password123!Password123!x", "P@ssw0rdP@ssw0rd2027!", "MyDomainTransferCode2027!", "Summer-Holiday-2026-Password!",
		"correct horse battery staple", "Contrasena-Del-Dominio-2027", "Sommerferien-Passwort-2026!", "Transfer-Code-For-Shop-2027",
		"AcmeRegistrar-shop.ark-2027", "ToBeOrNotToBeThatIsTheQuestion", "5f4dcc3b5aa765d61d8327deb882cf99", // the MD5 of "password"
	} {
		fmt.Printf("%4.1f %s\n", strength(code), code)
	}
	const draws, lower = 10_000, "abcdefghijklmnopqrstuvwxyz"
	alphabet, random, began := lower+strings.ToUpper(lower), rand.New(rand.NewPCG(1, 2)), time.Now()
	var strengths []float64
	for range draws {
		code := make([]byte, 20)
		for i := range code {
			code[i] = alphabet[random.IntN(len(alphabet))]
		}
		strengths = append(strengths, strength(string(code)))
	}
	slices.Sort(strengths)
	fmt.Printf("20 random letters: least %.1f, median %.1f, %v each\n", strengths[0], strengths[draws/2], time.Since(began)/draws)
}
