package fsm

import (
	"errors"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Op is one typed command or query of the machine M. It is the only place that
// knows how the operation is framed, on the caller's side and on the machine's:
//
//	var Seal = fsm.Command(3, (*Shard).seal)
//	var commands = fsm.NewTable[*Shard](Seal, ...)
//	reply, err := torrent.Seal.Call(caller, group, &request)
//
// A command's code is stored in logs, so it is never reused.
type Op[M, Req, Resp any] struct {
	code     byte
	mutates  bool
	level    model.Level // see Since
	run      func(M, Stamp, *Req) (Resp, error)
	begin    func(M, *Req) func() Resp // of a LongQuery
	spare    func(M) Req               // see Reusing
	request  func(*Req) codec.Value
	response func(*Resp) codec.Value
}

// Command declares an operation that goes through the log. If run returns an
// error it must have changed nothing.
func Command[M, Req, Resp any, PReq codec.Pointer[Req], PResp codec.Pointer[Resp]](
	code byte, run func(M, Stamp, *Req) (Resp, error),
) *Op[M, Req, Resp] {
	return &Op[M, Req, Resp]{
		code: code, mutates: true, run: run,
		request:  func(r *Req) codec.Value { return PReq(r) },
		response: func(r *Resp) codec.Value { return PResp(r) },
	}
}

// Query declares a linearizable read.
func Query[M, Req, Resp any, PReq codec.Pointer[Req], PResp codec.Pointer[Resp]](
	code byte, run func(M, *Req) (Resp, error),
) *Op[M, Req, Resp] {
	op := Command[M, Req, Resp, PReq, PResp](code, func(m M, _ Stamp, r *Req) (Resp, error) { return run(m, r) })
	op.mutates = false
	return op
}

// LongQuery declares a read that commands should not wait for. begin takes what it
// needs of the machine, and what begin returns does the rest on any goroutine.
func LongQuery[M, Req, Resp any, PReq codec.Pointer[Req], PResp codec.Pointer[Resp]](
	code byte, begin func(M, *Req) func() Resp,
) *Op[M, Req, Resp] {
	op := Query[M, Req, Resp, PReq, PResp](code, func(m M, r *Req) (Resp, error) { return begin(m, r)(), nil })
	op.begin = begin
	return op
}

// Reusing has the machine decode each request into an empty one that spare returns, whose slices
// may have capacity for codec.Refill.
func (op *Op[M, Req, Resp]) Reusing(spare func(M) Req) *Op[M, Req, Resp] {
	op.spare = spare
	return op
}

// Encode returns the bytes that ask for this operation.
func (op *Op[M, Req, Resp]) Encode(request *Req) []byte {
	return codec.Append([]byte{op.code}, op.request(request))
}

// Request returns the request in a command, if the command is this operation. It may point into the command.
func (op *Op[M, Req, Resp]) Request(command []byte) (*Req, bool) {
	if len(command) == 0 || command[0] != op.code {
		return nil, false
	}
	request := new(Req)
	return request, codec.Decode(command[1:], op.request(request)) == nil
}

// Decode reads the machine's answer: a result, a *Refusal or ErrUnavailable.
func (op *Op[M, Req, Resp]) Decode(reply []byte) (Resp, error) {
	var response Resp
	body, err := OpenReply(reply)
	if err == nil {
		err = codec.Decode(body, op.response(&response))
	}
	return response, err
}

// Call runs the operation on a group and waits for its answer.
func (op *Op[M, Req, Resp]) Call(caller Caller, group Group, request *Req) (Resp, error) {
	send := caller.Query
	if op.mutates {
		send = caller.Propose
	}
	reply, err := send(group, op.Encode(request))
	if err != nil {
		var none Resp
		return none, err
	}
	return op.Decode(reply)
}

func (op *Op[M, Req, Resp]) key() (code byte, mutates bool) { return op.code, op.mutates }

func (op *Op[M, Req, Resp]) serve(m M, at Stamp, body []byte, wantReply bool) []byte {
	var request Req
	if op.spare != nil {
		request = op.spare(m)
	}
	switch err := codec.Decode(body, op.request(&request)); {
	case errors.Is(err, codec.ErrTooNew):
		return unsupported(err)
	case err != nil:
		return AppendError(nil, Refuse(Invalid, "%v", err))
	case !op.enabled(m):
		return AppendError(nil, errLevelNotReached)
	}
	response, err := op.run(m, at, &request)
	if !wantReply {
		return nil
	}
	if err != nil {
		return AppendError(nil, err)
	}
	return codec.Append([]byte{ReplyOK}, op.response(&response))
}

func (op *Op[M, Req, Resp]) serveLong(m M, body []byte) func() []byte {
	if op.begin == nil || !op.enabled(m) {
		return nil
	}
	var request Req
	if codec.Decode(body, op.request(&request)) != nil {
		return nil // serve refuses it
	}
	finish := op.begin(m, &request)
	return func() []byte { return codec.Append([]byte{ReplyOK}, op.response(new(finish()))) }
}

// Handler is an Op of the machine M, whatever its request and response.
type Handler[M any] interface {
	key() (code byte, mutates bool)
	serve(m M, at Stamp, body []byte, wantReply bool) []byte
	serveLong(m M, body []byte) func() []byte
}

// Table dispatches a machine's commands and queries by their first byte.
type Table[M any] struct {
	commands, queries [256]Handler[M]
}

// NewTable returns the table of the given operations, whose codes must differ.
func NewTable[M any](ops ...Handler[M]) *Table[M] {
	t := new(Table[M])
	for _, op := range ops {
		code, mutates := op.key()
		slot := &t.queries[code]
		if mutates {
			slot = &t.commands[code]
		}
		if *slot != nil {
			panic(fmt.Sprintf("operation code %d is used twice", code))
		}
		*slot = op
	}
	return t
}

// Apply implements Machine.Apply for m.
func (t *Table[M]) Apply(m M, at Stamp, command []byte, wantReply bool) []byte {
	return dispatch(&t.commands, m, at, command, wantReply)
}

// Query implements Machine.Query for m.
func (t *Table[M]) Query(m M, query []byte) []byte {
	return dispatch(&t.queries, m, Stamp{}, query, true)
}

// BeginQuery implements LongQuerier.BeginQuery for m.
func (t *Table[M]) BeginQuery(m M, query []byte) func() []byte {
	if len(query) == 0 || t.queries[query[0]] == nil {
		return nil
	}
	return t.queries[query[0]].serveLong(m, query[1:])
}

func dispatch[M any](handlers *[256]Handler[M], m M, at Stamp, request []byte, wantReply bool) []byte {
	if len(request) == 0 || handlers[request[0]] == nil {
		return unsupported(errors.New("unknown operation"))
	}
	return handlers[request[0]].serve(m, at, request[1:], wantReply)
}
