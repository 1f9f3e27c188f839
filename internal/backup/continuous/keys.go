package continuous

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Recipients are the public keys to which a backup is encrypted.
type Recipients struct {
	keys []age.Recipient
	hash string
}

// ParseRecipients takes keys as age prints them. Its error repeats none, in case that is a private one.
func ParseRecipients(texts []string) (Recipients, error) {
	lines := strings.Join(slices.Compact(slices.Sorted(strings.FieldsSeq(strings.Join(texts, " ")))), "\n")
	keys, err := age.ParseRecipients(strings.NewReader(lines)) //nolint:staticcheck // keygen makes post-quantum keys, but an operator may bring a classic one
	if err != nil {
		return Recipients{}, errors.New("a recipient must be a public key that begins with age1, as `lanternhold keygen` prints it")
	}
	if _, err := age.Encrypt(new(strings.Builder), keys...); err != nil { // age refuses some mixtures
		return Recipients{}, err
	}
	return Recipients{keys, hashOf([]byte(lines))}, nil
}

// ReadIdentities reads a file of private keys, as an editor or a password manager may have left it. Its error repeats no line.
func ReadIdentities(path string) (identities []age.Identity, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if text, _, err = transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i, line := range strings.Split(string(text), "\n") {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		parsed, err := age.ParseIdentities(strings.NewReader(line))
		if err != nil {
			return nil, fmt.Errorf("%s is not an identity as `lanternhold keygen` writes it: line %d is neither a comment nor a whole AGE-SECRET-KEY", path, i+1)
		}
		identities = append(identities, parsed...)
	}
	if len(identities) == 0 {
		return nil, fmt.Errorf("%s is not an identity as `lanternhold keygen` writes it: it has no AGE-SECRET-KEY", path)
	}
	return identities, nil
}
