package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"

	"github.com/ark-registry/ark/internal/cli/files"
)

var errInterrupted = errors.New("interrupted")

// attended reports whether a person has typed the command and reads its output. A script that is run from a terminal shares its
// standard input, but usually takes the output.
func (a *app) attended() bool {
	out, isFile := a.stdout.(*os.File)
	return !a.json && isFile && term.IsTerminal(int(out.Fd())) && term.IsTerminal(int(os.Stdin.Fd()))
}

// confirm asks whether to go on, and fails unless the answer is yes. Without a terminal it fails at once, so that neither
// a script nor stray input can agree by accident.
func (a *app) confirm(question string) error {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return fail(exitUsage, "nothing was written, since there is no terminal to ask at. If you are sure, add --yes.")
	}
	fmt.Fprintf(a.stderr, "%s Type yes to go on: ", question)
	answer, err := a.await(func() (string, error) { return bufio.NewReader(os.Stdin).ReadString('\n') })
	if err != nil || !strings.EqualFold(strings.TrimSpace(answer), "yes") {
		return fail(exitRefused, "nothing was written, since the answer was not yes")
	}
	return nil
}

// await returns what a person types, unless they press Ctrl-C first.
func (a *app) await(read func() (string, error)) (string, error) {
	type typed struct {
		text string
		err  error
	}
	done := make(chan typed, 1)
	go func() {
		text, err := read()
		done <- typed{text, err}
	}()
	select {
	case t := <-done:
		return t.text, t.err
	case <-a.interrupted:
		fmt.Fprintln(a.stderr)
		return "", errInterrupted
	}
}

// passphraseFile is the variable that names a file with the passphrase, for scripts.
// It lets them use an encrypted key with no terminal. It is unset by default, since a passphrase in a file protects the key no better than
// that file is protected. No gain was measured, and no journal entry discusses it.
const passphraseFile = "ARK_PASSPHRASE_FILE"

// askPassphrase is a keyfile.Prompt for a key that exists.
func (a *app) askPassphrase(path string) (string, error) {
	if file := os.Getenv(passphraseFile); file != "" {
		text, err := files.ReadText(file, files.MaxSmall)
		if err != nil {
			return "", fmt.Errorf("$%s: %v", passphraseFile, err) // not wrapped: it is not the key that is missing
		}
		return strings.TrimRight(string(text), "\r\n"), nil
	}
	return a.readSecret(fmt.Sprintf("Passphrase for %s: ", path))
}

// choosePassphrase is a keyfile.Prompt for a new passphrase. That is typed twice, since a slip would lock the key for ever.
func (a *app) choosePassphrase(path string) (passphrase string, err error) {
	if os.Getenv(passphraseFile) != "" {
		passphrase, err = a.askPassphrase(path)
	} else {
		passphrase, err = a.readSecretTwice(fmt.Sprintf("New passphrase for %s: ", path))
	}
	if err == nil && passphrase == "" {
		err = fail(exitUsage, "nothing was written, since the passphrase is empty")
	}
	return passphrase, err
}

// offerPassphrase is choosePassphrase for a person who may do without one.
func (a *app) offerPassphrase(path string) (string, error) {
	fmt.Fprintln(a.stderr, "A passphrase makes a stolen copy of the key useless. A forgotten one loses the key, and a server cannot type one.")
	return a.readSecretTwice(fmt.Sprintf("Passphrase for %s, or Enter for none: ", path))
}

func (a *app) readSecretTwice(prompt string) (string, error) {
	first, err := a.readSecret(prompt)
	if err != nil || first == "" {
		return "", err
	}
	second, err := a.readSecret("The same again: ")
	if err == nil && first != second {
		err = fail(exitUsage, "nothing was written, since the two passphrases differ")
	}
	return first, err
}

// readSecret reads a line without showing it. It turns to the process's terminal if standard input is taken by data.
func (a *app) readSecret(prompt string) (string, error) {
	terminal := os.Stdin
	if !term.IsTerminal(int(terminal.Fd())) {
		var err error
		terminal, err = openTerminal()
		if err != nil {
			return "", fail(exitUsage, "there is no terminal to ask for a passphrase at; name a file that holds it in $%s", passphraseFile)
		}
		defer terminal.Close()
	}
	fd := int(terminal.Fd())
	state, err := term.GetState(fd)
	if err != nil {
		return "", err
	}
	defer term.Restore(fd, state) // after Ctrl-C the read is still under way, with the echo off
	fmt.Fprint(a.stderr, prompt)
	return a.await(func() (string, error) {
		secret, err := term.ReadPassword(fd)
		fmt.Fprintln(a.stderr)
		return string(secret), err
	})
}
