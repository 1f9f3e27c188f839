package api

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	endian "encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// A key may be a token's only secret from whoever steals the caller's own, so it must be long.
const (
	keyBytesMin = 16
	keyBytesMax = 255
)

// requestKey is the same secret in all the attempts at one write, on any node, and in
// no other request. It is nil if the client sent no idempotency key.
type requestKey []byte

// keyOf covers the token and the whole request, so that clients which choose the same
// key, or use one twice, never get another request's outcome.
func keyOf(r *http.Request, body []byte) (requestKey, error) {
	key := r.Header.Get(client.IdempotencyHeader)
	if key == "" {
		return nil, nil
	}
	if len(key) < keyBytesMin || len(key) > keyBytesMax {
		return nil, invalid(client.IdempotencyHeader, "must be random text of %d to %d bytes, such as a UUID", keyBytesMin, keyBytesMax)
	}
	secret, _ := bearerSecret(r)
	return newRequestKey(secret, key, r.Method, r.URL.RequestURI(), body), nil
}

func newRequestKey(caller, key, method, target string, body []byte) requestKey {
	mac := hmac.New(sha256.New, []byte(caller))
	_, _ = fmt.Fprintf(mac, "%q %q %q ", key, method, target) // a hash never fails
	_, _ = mac.Write(body)
	return mac.Sum(nil)
}

func (k requestKey) actID() uint64 { return endian.BigEndian.Uint64(k) | 1 }

// newToken returns 130 secret bits behind a prefix that says what they open. Every
// attempt at a request gets the same, since only the first one's is stored.
func (c call) newToken(holder directory.Holder) string {
	text := rand.Text()
	if c.key != nil {
		text = base32.StdEncoding.EncodeToString(c.key[8:])[:len(text)] // the first bytes are stored, as the act's id
	}
	return "lh_" + string(holder) + "_" + text
}

// lookUpAttempts fails if an earlier attempt at this call was refused, or was made so long ago that its
// later steps can no longer be repeated safely.
func (c call) lookUpAttempts() (directory.OutcomeNumber, error) {
	if _, refusal := c.Directory.Outcome(c.act.ID); refusal != nil || !new(c.Directory.Policy()).Follows(model.KeptOutcomes) {
		return 0, refusal
	}
	lookup, err := directory.LookUpOutcome.Call(c.Cluster, fsm.Directory, new(directory.ActID(c.act.ID)))
	switch old := lookup.Old; {
	case err != nil || old == nil:
		return lookup.Next, err
	case old.Refusal != nil:
		return 0, old.Refusal
	}
	return 0, fsm.Refuse(fsm.Conflict, "%s: this request was taken at %s, and is not taken again. A new write needs a new key",
		client.IdempotencyHeader, time.UnixMilli(lookup.Old.AtMs).UTC().Format(time.RFC3339))
}

// repeated reports whether an earlier attempt at this call has been logged.
func (c call) repeated() bool {
	if c.key == nil {
		return false
	}
	ended, _ := c.Directory.Outcome(c.act.ID)
	return ended
}

// noteIfKeyed is for a call that has nothing to change now. A late attempt at it might have.
func (c call) noteIfKeyed() error {
	if c.key == nil {
		return nil
	}
	return c.note()
}

// recordRefusal makes a refusal that depends on the cluster's state hold for all of a
// call's attempts. It returns the error to answer with, and whether the write had begun before that.
func (c call) recordRefusal(err error) (overruled bool, _ error) {
	refusal, refused := errors.AsType[*fsm.Refusal](err)
	if line, bad := errors.AsType[*trace.Error](err); bad {
		refusal, refused = &fsm.Refusal{Kind: fsm.Invalid, Message: line.Error()}, true
	}
	if !refused || c.key == nil || !c.takesWrites() {
		return false, err
	}
	_, unrecorded := directory.RecordRefusal.Call(c.Cluster, fsm.Directory, &directory.RefusedAct{ID: c.act.ID, Refusal: *refusal})
	if unrecorded = c.catchUpAfter(unrecorded); unrecorded != nil {
		return false, unrecorded
	}
	ended, recorded := c.Directory.Outcome(c.act.ID)
	return ended && recorded == nil, cmp.Or(recorded, err)
}
