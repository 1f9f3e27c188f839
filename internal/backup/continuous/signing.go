package continuous

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// SigningKeyComment begins the line of a key file that has the SigningKey. To age it is a comment.
const SigningKeyComment = "# signing key:"

const signatureField = `,"signature":"`

// signedSuffix makes an earlier release's follower refuse a signed backup, whose head it would replace with an
// unsigned one. That release can still restore it, which a new format version would prevent.
const signedSuffix = "+signed"

// ErrNotSigned means that no holder of the signing key wrote an object.
var ErrNotSigned = errors.New("it was not signed with this signing key, so anyone who can write to the store may have made it")

// SigningKey is the secret that a follower shares with whoever restores. It decrypts nothing.
// The empty key signs nothing, and accepts everything.
type SigningKey []byte

// NewSigningKey returns a random one, as ParseSigningKey takes it.
func NewSigningKey() string {
	key := make([]byte, sha256.Size)
	_, _ = rand.Read(key) // never fails
	return hex.EncodeToString(key)
}

// ParseSigningKey repeats no part of the text in its error.
func ParseSigningKey(text string) (SigningKey, error) {
	key, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(key) != sha256.Size {
		return nil, errors.New("a signing key has 64 hex digits, as `lanternhold keygen --signing-key` writes it")
	}
	return key, nil
}

// ending returns the last field of a head's JSON, which is an HMAC of all before it and of a segment's excerpts.
func (k SigningKey) ending(before, excerpts []byte) []byte {
	mac := hmac.New(sha256.New, k)
	mac.Write([]byte(hashOf(before) + hashOf(excerpts)))
	return fmt.Appendf(nil, `%s%x"}`, signatureField, mac.Sum(nil))
}

// encode returns a head as JSON. Readers that know no signature pass over it.
func (k SigningKey) encode(head *Head, excerpts []byte) ([]byte, error) {
	text, err := json.Marshal(head)
	if err != nil || len(k) == 0 {
		return text, err
	}
	before := text[:len(text)-1]
	return append(before, k.ending(before, excerpts)...), nil
}

// accepts takes a head that was decoded.
func (k SigningKey) accepts(head *Head, excerpts []byte) bool {
	before, _, signed := bytes.Cut(head.text, []byte(signatureField))
	return len(k) == 0 || signed && hmac.Equal(head.text[len(before):], k.ending(before, excerpts))
}

// Signed reports whether a head that was read bears any signature.
func (h *Head) Signed() bool { return bytes.Contains(h.text, []byte(signatureField)) }
