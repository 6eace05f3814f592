package tlog

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"github.com/ark-registry/ark/cert"
)

// maxReply has room for a few signatures of the largest kinds.
const maxReply = 16 << 10

// maxSignatures bounds one witness's lines, since readers refuse a note with very many.
const maxSignatures = 4

// A keyID is what a reader picks a signature's key by.
type keyID struct {
	name string
	hash uint32
}

// signaturesIn parses a witness's reply as readers will, since they refuse a whole note for one bad line. It checks
// only the form, since the mirror lacks the witness's key. Whoever relies on a witness checks the signature.
func signaturesIn(reply []byte) ([]note.Signature, error) {
	_, err := note.Open(append([]byte("text\n\n"), reply...), note.VerifierList())
	parsed, ok := errors.AsType[*note.UnverifiedNoteError](err)
	if !ok || parsed.Note.Text != "text\n" || len(parsed.Note.UnverifiedSigs) > maxSignatures {
		return nil, fmt.Errorf("its reply is not 1 to %d lines of signatures: %.200q", maxSignatures, reply)
	}
	return parsed.Note.UnverifiedSigs, nil
}

// A witness is what the mirror knows of one witness of one log.
type witness struct {
	url     string
	pages   uint64  // of the last checkpoint that it has signed, as far as is known
	keys    []keyID // that it has lately signed with
	failure error   // the last that has been logged, until it signs again
}

var (
	errOtherSize    = errors.New("it has signed another checkpoint meanwhile")
	errOtherHistory = errors.New("it has signed ANOTHER HISTORY, which this one does not extend")
)

// isNews reports whether the result of a round is a failure that should be logged. Repeats are not. But a witness that
// has seen another history is always news, even if it was merely down before.
func (w *witness) isNews(err error) bool {
	isNews := err != nil && (w.failure == nil || err == errOtherHistory && w.failure != err)
	if isNews || err == nil {
		w.failure = err
	}
	return isNews
}

// countersign returns the witness's signatures for a signed checkpoint.
func (w *witness) countersign(ctx context.Context, registry Registry, k *cert.Checkpoint, signed []byte) ([]note.Signature, error) {
	lines, err := w.add(ctx, registry, k, signed)
	if err == errOtherSize { // Another mirror, or this one before a restart, has taken it further.
		return w.add(ctx, registry, k, signed)
	}
	return lines, err
}

func (w *witness) add(ctx context.Context, registry Registry, k *cert.Checkpoint, signed []byte) ([]note.Signature, error) {
	if seen := w.pages; seen > k.Pages {
		w.pages = 0 // The next round asks again, which finds the start of a new log too.
		return nil, fmt.Errorf("it has signed %d pages, and the registry shows %d", seen, k.Pages)
	}
	proof, err := registry.Consistency(ctx, k, w.pages)
	if err != nil {
		return nil, err
	}
	body := fmt.Appendf(nil, "old %d\n", w.pages)
	for _, hash := range proof {
		body = append(base64.StdEncoding.AppendEncode(body, hash[:]), '\n')
	}
	body = append(append(body, '\n'), signed...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(w.url, "/")+"/add-checkpoint", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := witnesses.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxReply))
	switch size, noSize := strconv.ParseUint(strings.TrimSpace(string(reply)), 10, 63); {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusConflict && noSize == nil:
		w.pages = size
		return nil, errOtherSize
	case response.StatusCode == http.StatusUnprocessableEntity:
		return nil, errOtherHistory
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("it answers %d: %.200q", response.StatusCode, reply)
	}
	signatures, err := signaturesIn(reply)
	if err != nil {
		return nil, err
	}
	w.pages, w.keys = k.Pages, nil
	for _, signature := range signatures {
		w.keys = append(w.keys, keyID{signature.Name, signature.Hash})
	}
	return signatures, nil
}

// checkKeys fails if a witness has used the name of the mirror's key, or of another witness's. A reader who has that key
// would refuse the whole note for the false line. Which of two witnesses lies cannot be told, so both are left out.
func (w *witness) checkKeys(mirror note.Signer, all []*witness) error {
	for _, key := range w.keys {
		isShared := func(other *witness) bool { return other != w && slices.Contains(other.keys, key) }
		if key == (keyID{mirror.Name(), mirror.KeyHash()}) || slices.ContainsFunc(all, isShared) {
			return fmt.Errorf("it signs as %s, and so does the mirror or another witness", key.name)
		}
	}
	return nil
}

// witnesses is the HTTP client for witnesses. It follows no redirection, with which a witness could have the mirror
// post to an address of its choice.
var witnesses = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
