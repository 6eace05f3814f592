package record

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
)

func TestNothingPrintsTheSeed(t *testing.T) {
	seed := [32]byte([]byte("the seed that nobody must see..."))
	key := KeyFromSeed(seed)
	type hidden struct {
		key     PrivateKey
		pointer *PrivateKey
		list    []PrivateKey
	}
	values := []any{key, &key, []PrivateKey{key}, map[int]PrivateKey{0: key}, struct{ Key PrivateKey }{key}, hidden{key, &key, []PrivateKey{key}}}

	secrets := []string{base64.StdEncoding.EncodeToString(seed[:9])}
	var printed bytes.Buffer
	for _, verb := range "vtbcdoOqxXUeEfFgGspTw!" {
		for _, flag := range []string{"", "+", "#", " "} {
			format := "%" + flag + string(verb)
			// The middle of the seed, as this verb spells it, without the brackets and the name of the type.
			if spelt := fmt.Sprintf(format, seed[:]); verb != 'p' && verb != 'T' {
				secrets = append(secrets, spelt[len(spelt)/2:len(spelt)-4])
			}
			for _, value := range values {
				fmt.Fprintf(&printed, format, value)
			}
		}
	}
	for _, value := range values {
		slog.New(slog.NewTextHandler(&printed, nil)).Info("", "key", value)
		slog.New(slog.NewJSONHandler(&printed, nil)).Info("", "key", value)
		json.NewEncoder(&printed).Encode(value)
	}
	for _, secret := range secrets {
		if strings.Contains(printed.String(), secret) {
			t.Fatalf("the seed is printed as %q", secret)
		}
	}
	if key.Seed() != seed {
		t.Error("Seed does not return the seed")
	}
}

func TestTheZeroKeyOwnsNothing(t *testing.T) {
	var zero PrivateKey
	content := Content{Name: "a.ark", Version: 1, Owner: Sole(zero.Public())}
	if _, err := content.Sign(registry, nil, zero); !errors.Is(err, ErrBadOwner) {
		t.Errorf("as the owner: %v", err)
	}
	content.Owner = Sole(GenerateKey().Public())
	if _, err := content.Sign(registry, nil, zero); !errors.Is(err, ErrBadSignature) {
		t.Errorf("as the signer: %v", err)
	}
}

func BenchmarkNineSignatures(b *testing.B) {
	var seals []SignedMessage
	for range 9 {
		key, message := GenerateKey(), make([]byte, 100)
		seals = append(seals, SignedMessage{key.Public().Prepare(), message, new(key.Sign(message))})
	}
	b.Run("apart", func(b *testing.B) {
		for b.Loop() {
			for _, seal := range seals {
				VerifyMessages(seal)
			}
		}
	})
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			VerifyMessages(seals...)
		}
	})
}
