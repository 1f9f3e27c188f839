package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api/apiport"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/api/rest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// jsonBodyBytesMax limits a body unless its route says otherwise.
const jsonBodyBytesMax = 256 << 10

// None is the request of an operation that takes nothing.
type None struct{}

// Done is the reply of an operation that returns nothing.
type Done struct {
	OK bool `json:"ok"`
}

// spec is what is known of an operation without its types.
type spec struct {
	rest.Route
	needs Scope
	// or, unless empty, opens the operation as well.
	or Scope
	// offline operations answer from this node alone, also without a quorum.
	offline bool
	// checksToken marks an offline operation that itself refuses a token which may have been removed.
	checksToken bool
	// ofRoster operations change the nodes, which must be possible at any feature level.
	ofRoster bool
	eager    bool
	// readOnly operations are reads that need a body, and so are posted.
	readOnly bool
	room     roomKind
	// slow operations can take a node minutes, so a client waits for them.
	slow         bool
	bodyBytesMax int64
}

type option func(*spec)

func offline(s *spec) { s.offline, s.room = true, noRoom }

func checksToken(s *spec) { s.checksToken = true }

func orScope(scope Scope) option {
	return func(s *spec) { s.or, s.Access = scope, fmt.Sprintf("Needs the scope %s or %s.", s.needs, scope) }
}

func ofRoster(s *spec) { s.ofRoster = true }

func readOnly(s *spec) { s.readOnly, s.Headers = true, nil }

func slow(s *spec) { s.slow = true }

func bodyUpTo(bytesMax int64) option { return func(s *spec) { s.bodyBytesMax = bytesMax } }

// replies marks an operation whose reply is an http.Handler that writes this media type.
func replies(mediaType string) option { return func(s *spec) { s.MediaType = mediaType } }

// Operation is one thing that can be asked of the cluster.
type Operation[Req, Resp any] struct {
	spec
	run func(call, *Req) (Resp, error)
}

func operation[Req, Resp any](
	name, route string, needs Scope, summary string, run func(call, *Req) (Resp, error), options ...option,
) *Operation[Req, Resp] {
	op := &Operation[Req, Resp]{spec{needs: needs, bodyBytesMax: jsonBodyBytesMax}, run}
	op.Route = rest.Route{Name: name, Summary: summary, Request: reflect.TypeFor[Req](), Response: reflect.TypeFor[Resp]()}
	op.Method, op.Path, _ = strings.Cut(route, " ")
	if needs == scopeAny {
		op.Access = "Needs any token but a witness machine's."
	} else if needs != scopePublic {
		op.Access = fmt.Sprintf("Needs the scope %s.", needs)
	}
	if op.logged() {
		op.Headers = map[string]string{client.IdempotencyHeader: "Random text, the same in all attempts at one request. Only one of them takes effect."}
	}
	op.room = op.defaultRoom()
	for _, set := range options {
		set(&op.spec)
	}
	return op
}

// call is one run of an operation.
type call struct {
	*Service
	who *Principal
	// act is how the audit log shows this call, if it changes anything.
	act    directory.Act
	key    requestKey
	writer directory.WriterID
	// request is nil unless the call has come straight from the API's port.
	request *http.Request
	*stay
}

// newCall returns a call, which must leave once its reply is sent.
func (s *Service) newCall(who *Principal) call {
	return call{Service: s, who: who, stay: &stay{rooms: s.rooms, holder: who.Name}}
}

// awaited reports whether the client still waits for the answer.
func (c call) awaited() bool { return c.request == nil || !apiport.ClientHasLeft(c.request) }

// Run runs the operation on this node for a principal from Service.Authenticate.
func (op *Operation[Req, Resp]) Run(s *Service, who *Principal, request *Req) (Resp, error) {
	c := s.newCall(who)
	defer c.leave()
	return op.attempt(c, request)
}

// RunOnce is Run with an idempotency key, which must be random. All runs of one request under it are one write.
func (op *Operation[Req, Resp]) RunOnce(s *Service, who *Principal, key string, request *Req) (response Resp, _ error) {
	message, err := op.Encode(request)
	if err != nil {
		return response, err
	}
	c := s.newCall(who)
	defer c.leave()
	c.key = newRequestKey(who.Name, key, op.Method, message.Target, message.Body)
	return op.attempt(c, request)
}

func (op *Operation[Req, Resp]) attempt(c call, request *Req) (response Resp, err error) {
	if err := op.admit(c.who); err != nil {
		return response, err
	}
	if !op.logged() {
		if err := c.enter(op.room); err != nil {
			return response, err
		}
		if op.Method == http.MethodGet && !op.offline {
			return fsm.Steady(c.Layout, func() (Resp, error) { return op.run(c, new(*request)) })
		}
		return op.run(c, request)
	}
	if !op.offline && !op.ofRoster && !c.takesWrites() {
		return response, errSwitching
	}
	message, err := op.Describe(request)
	if err != nil {
		return response, err
	}
	c.act = newAct(c.who.Name, op.Name, message.Target, string(message.Body))
	c.act.Routine, c.act.Writer = op.needs == ScopeManage, c.writer
	if c.key != nil {
		c.act.ID = c.key.actID()
		// An offline operation is how a directory that cannot be asked is brought back.
		if c.act.LookedUp, err = c.lookUpAttempts(); err != nil && (!op.offline || !errors.Is(err, fsm.ErrUnavailable)) {
			return response, err
		}
	}
	repeated := c.repeated()
	response, refusal := op.run(c, request)
	overruled, err := c.recordRefusal(refusal)
	if op.offline && errors.Is(err, fsm.ErrUnavailable) {
		return response, refusal // The caller needs the reason just when it cannot be recorded.
	}
	if overruled && !repeated {
		// Another attempt has begun the write meanwhile, so this one is a repeat.
		return op.run(c, request)
	}
	return response, err
}

// logged reports whether the operation is a write that the audit log shows. The other
// writes are the witnesses', whose late attempts the shards make harmless.
func (s *spec) logged() bool {
	return s.Method != http.MethodGet && s.needs != ScopeWitness && !s.readOnly
}

func (s *spec) admit(who *Principal) error {
	if who.Can(s.needs) || s.or != "" && who.Can(s.or) {
		return nil
	}
	return fsm.Refuse(fsm.Forbidden, "%s may not do this. %s", who.Name, s.Access)
}

func newAct(actor, action, target, detail string) directory.Act {
	return directory.Act{ID: rand.Uint64() | 1, Actor: actor, Action: action, Target: target, Detail: detail}
}

// Call runs the operation on a cluster, over HTTP. It is for those that reply in JSON.
func (op *Operation[Req, Resp]) Call(ctx context.Context, c *client.Client, request *Req) (response Resp, err error) {
	reply, err := op.Fetch(ctx, c, request)
	if err != nil {
		return response, err
	}
	err = json.Unmarshal(reply, &response)
	return response, err
}

// Fetch is Call that leaves the reply as it came.
func (op *Operation[Req, Resp]) Fetch(ctx context.Context, c *client.Client, request *Req) ([]byte, error) {
	message, err := op.Encode(request)
	if err != nil {
		return nil, err
	}
	if op.slow {
		ctx = client.Waiting(ctx, writeTimeout)
	}
	return c.Do(ctx, op.Method, message.Target, message.ContentType, message.Body)
}

func done(err error) (Done, error) { return Done{OK: err == nil}, err }

func invalid(field, format string, args ...any) error {
	return &rest.FieldError{Field: field, Problem: fmt.Sprintf(format, args...)}
}
