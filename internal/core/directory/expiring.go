package directory

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Expiring is credentials that work for a time.
type Expiring struct {
	Credentials []Credential
	LifetimeMs  int64
}

// Code implements codec.Value.
func (e *Expiring) Code(c *codec.Coder) {
	codec.Slice(c, &e.Credentials)
	codec.Int(c, &e.LifetimeMs)
}

// PutExpiring is PutCredential for each of them.
var PutExpiring = action(65, func(d *Directory, at fsm.Stamp, e *Expiring) error {
	for i := range e.Credentials {
		if err := d.checkNewCredential(e.Credentials[i].Name); err != nil {
			return err
		}
	}
	for _, credential := range e.Credentials {
		d.dropCredential(&credential)
		credential.CreatedAtMs, credential.ExpiresAtMs = at.AtMs, at.AtMs+e.LifetimeMs
		d.credentials[credential.Hash] = credential
	}
	return nil
}).since(model.Level4)

// EndRotation removes the operator's credentials, after which each node honours only the token in its own file.
var EndRotation = action(66, func(d *Directory, _ fsm.Stamp, _ *codec.Empty) error {
	maps.DeleteFunc(d.credentials, func(_ SecretHash, c Credential) bool { return c.Holder == HolderOperator })
	return nil
}).since(model.Level4)

// expiries returns a section that adds Credential.ExpiresAtMs to the credentials, which are coded before it.
func (s *state) expiries(number uint8) codec.Section {
	var atMs map[SecretHash]int64
	for hash, credential := range s.credentials {
		if credential.ExpiresAtMs != 0 {
			put(&atMs, hash, credential.ExpiresAtMs)
		}
	}
	return codec.Section{Number: number, Empty: atMs == nil, Code: func(c *codec.Coder) {
		codec.MapFunc(c, &atMs, SecretHash.compare, codeValue[SecretHash], codec.Int[int64])
		for hash, credential := range s.credentials {
			if c.Decoding() {
				credential.ExpiresAtMs = atMs[hash]
				s.credentials[hash] = credential
			}
		}
	}}
}
