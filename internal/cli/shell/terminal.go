package shell

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/store/files"
)

// ErrInterrupted means that Ctrl-C was pressed.
var ErrInterrupted = errors.New("interrupted")

// Attended reports whether a person has typed the command and reads its output. A script that is run from a terminal shares its
// standard input, but usually takes the output.
func (sh *Shell) Attended() bool {
	out, isFile := sh.Stdout.(*os.File)
	return !sh.JSON && isFile && term.IsTerminal(int(out.Fd())) && term.IsTerminal(int(os.Stdin.Fd()))
}

// Confirm asks whether to go on, and fails unless the answer is yes. Without a terminal it fails at once, so that neither
// a script nor stray input can agree by accident.
func (sh *Shell) Confirm(question string) error {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return exit.Errorf(exit.Usage, "nothing was written, since there is no terminal to ask at. If you are sure, add --yes.")
	}
	fmt.Fprintf(sh.Stderr, "%s Type yes to go on: ", question)
	answer, err := sh.await(func() (string, error) { return bufio.NewReader(os.Stdin).ReadString('\n') })
	if err != nil || !strings.EqualFold(strings.TrimSpace(answer), "yes") {
		return exit.Errorf(exit.Refused, "nothing was written, since the answer was not yes")
	}
	return nil
}

// await returns what a person types, unless they press Ctrl-C first.
func (sh *Shell) await(read func() (string, error)) (string, error) {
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
	case <-sh.interrupted:
		fmt.Fprintln(sh.Stderr)
		return "", ErrInterrupted
	}
}

// PassphraseFile is the variable that names a file with the passphrase. It lets scripts use an encrypted key with no
// terminal. The key is then protected no better than that file is.
const PassphraseFile = "ARK_PASSPHRASE_FILE"

// AskPassphrase is a keyfile.Prompt for a key that exists.
func (sh *Shell) AskPassphrase(path string) (string, error) {
	if file := os.Getenv(PassphraseFile); file != "" {
		passphrase, err := ReadPassphrase(file)
		if err != nil {
			return "", fmt.Errorf("$%s: %v", PassphraseFile, err) // not wrapped: it is not the key that is missing
		}
		return passphrase, nil
	}
	return sh.ReadSecret(fmt.Sprintf("Passphrase for %s: ", path))
}

// ReadPassphrase returns the passphrase that a file holds.
func ReadPassphrase(file string) (string, error) {
	text, err := files.ReadText(file, files.MaxSmall)
	return strings.TrimRight(string(text), "\r\n"), err
}

// ChoosePassphrase is a keyfile.Prompt for a new passphrase. That is typed twice, since a typing mistake would lock the
// key for ever.
func (sh *Shell) ChoosePassphrase(path string) (passphrase string, err error) {
	if os.Getenv(PassphraseFile) != "" {
		passphrase, err = sh.AskPassphrase(path)
	} else {
		passphrase, err = sh.ReadSecretTwice(fmt.Sprintf("New passphrase for %s: ", path))
	}
	if err == nil && passphrase == "" {
		err = exit.Errorf(exit.Usage, "nothing was written, since the passphrase is empty")
	}
	return passphrase, err
}

// OfferPassphrase is ChoosePassphrase for a person who may do without one.
func (sh *Shell) OfferPassphrase(path string) (string, error) {
	fmt.Fprintln(sh.Stderr, "A passphrase makes a stolen copy of the key useless. A forgotten one loses the key, and a server cannot type one.")
	return sh.ReadSecretTwice(fmt.Sprintf("Passphrase for %s, or Enter for none: ", path))
}

func (sh *Shell) ReadSecretTwice(prompt string) (string, error) {
	first, err := sh.ReadSecret(prompt)
	if err != nil || first == "" {
		return "", err
	}
	second, err := sh.ReadSecret("The same again: ")
	if err == nil && first != second {
		err = exit.Errorf(exit.Usage, "nothing was written, since the two passphrases differ")
	}
	return first, err
}

// ReadSecret reads a line without showing it. It turns to the process's terminal if standard input is taken by data.
func (sh *Shell) ReadSecret(prompt string) (string, error) {
	terminal := os.Stdin
	if !term.IsTerminal(int(terminal.Fd())) {
		var err error
		terminal, err = openTerminal()
		if err != nil {
			return "", exit.Errorf(exit.Usage, "there is no terminal to ask for a passphrase at; name a file that holds it in $%s", PassphraseFile)
		}
		defer terminal.Close()
	}
	fd := int(terminal.Fd())
	state, err := term.GetState(fd)
	if err != nil {
		return "", err
	}
	defer term.Restore(fd, state) // after Ctrl-C the read is still under way, with the echo off
	fmt.Fprint(sh.Stderr, prompt)
	return sh.await(func() (string, error) {
		secret, err := term.ReadPassword(fd)
		fmt.Fprintln(sh.Stderr)
		return string(secret), err
	})
}
