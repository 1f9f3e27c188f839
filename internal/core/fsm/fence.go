package fsm

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// TicketValidMs is how long a write has for its steps. It outlasts the write's idempotency key.
	TicketValidMs = 2 * model.DayMs

	ticketsPerMs = 1000
	// stepKeptMs outlasts a ticket, so that whoever lost a step's answer can still ask for it.
	stepKeptMs = 7 * model.DayMs
	// stepsMax bounds a Fence, at 32 MB. Tickets older than those that it holds are refused.
	stepsMax = 1 << 20
)

// Ticket is the fencing token of a write that has steps in several groups. The directory
// issues it in the first step, and gives every attempt at that write the same. Tickets
// rise, and follow the clock, so that they go on rising after a restore. Zero is none.
type Ticket uint64

// Code implements codec.Value.
func (t *Ticket) Code(c *codec.Coder) { codec.Uint(c, t) }

// Next returns the ticket that follows t.
func (t Ticket) Next(atMs int64) Ticket { return max(t+1, Ticket(max(0, atMs))*ticketsPerMs) }

// IssuedAtMs returns when the ticket was issued.
func (t Ticket) IssuedAtMs() int64 { return int64(t / ticketsPerMs) }

// Replaces is the Kind of a step that would undo even another of its own kind.
const Replaces = 255

// Step is what one write does to one thing, such as a member.
type Step struct {
	Ticket  Ticket
	Subject uint64
	// Kind tells apart the steps that would undo each other. Those of one kind may come in any order.
	Kind    uint8
	refusal *Refusal // nil if it was made
}

// Code implements codec.Value.
func (s *Step) Code(c *codec.Coder) {
	s.Ticket.Code(c)
	codec.Uint(c, &s.Subject)
	codec.Uint(c, &s.Kind)
	var refusal Refusal
	if s.refusal != nil {
		refusal = *s.refusal
	}
	if codec.Uint(c, &refusal.Kind); refusal.Kind != 0 {
		codec.String(c, &refusal.Message)
		if c.Decoding() {
			s.refusal = new(refusal)
		}
	}
}

// Fence is the part of a machine's state that lets each step of a write take effect once,
// and never after the step of a later write that it would undo. It belongs to level 3.
type Fence struct {
	steps     []Step // by ticket
	forgotten Ticket // the highest that may be missing from steps
}

// Code implements codec.Value.
func (f *Fence) Code(c *codec.Coder) {
	codec.Bulk(c, &f.steps)
	f.forgotten.Code(c)
}

// Unused reports whether the fence has never seen a step.
func (f *Fence) Unused() bool { return len(f.steps) == 0 && f.forgotten == 0 }

// StepsSince counts the steps that it remembers of the writes that began at a time or later.
func (f *Fence) StepsSince(atMs int64) int { return len(f.steps) - f.find(Ticket(0).Next(atMs)) }

// Overtaken reports whether a later write than that with this ticket has had a step.
func (f *Fence) Overtaken(ticket Ticket) bool { return f.find(ticket+1) < len(f.steps) }

// Close refuses all further steps of the writes up to a ticket.
func (f *Fence) Close(ticket Ticket) {
	f.steps, f.forgotten = f.steps[f.find(ticket+1):], max(f.forgotten, ticket)
}

// Closed returns the highest ticket whose further steps are refused.
func (f *Fence) Closed() Ticket { return f.forgotten }

// Once runs a step, unless it has ended before or a later write has overtaken it. A refusal
// is remembered too, so that all attempts end alike.
func (f *Fence) Once(at Stamp, step Step, run func() error) error {
	var err error
	for _, other := range f.steps[f.find(step.Ticket):] {
		switch {
		case other.Subject != step.Subject:
		case other.Ticket == step.Ticket && other.refusal != nil:
			return other.refusal
		case other.Ticket == step.Ticket:
			return nil
		case other.refusal == nil && (other.Kind != step.Kind || step.Kind == Replaces):
			err = Refuse(Conflict, "a later request has overtaken this one, which changed nothing")
		}
	}
	if expired := f.checkAge(at, step.Ticket); expired != nil {
		return expired
	}
	if err == nil {
		err = run()
	}
	if step.refusal, _ = errors.AsType[*Refusal](err); err != nil && step.refusal == nil {
		return err
	}
	f.add(at, step)
	return err
}

// Overwrite is for a write that replaces a value of each subject. It calls write with the
// index of each that neither this write nor a later one has written, so the latest value stays.
func (f *Fence) Overwrite(at Stamp, ticket Ticket, subjects []uint64, write func(i int)) error {
	unwritten := make(map[uint64]bool, len(subjects))
	for _, subject := range subjects {
		unwritten[subject] = true
	}
	for _, other := range f.steps[f.find(ticket):] {
		delete(unwritten, other.Subject)
	}
	if len(unwritten) == 0 {
		return nil
	}
	if err := f.checkAge(at, ticket); err != nil {
		return err
	}
	var steps []Step
	for i, subject := range subjects {
		if unwritten[subject] {
			write(i)
			steps = append(steps, Step{Ticket: ticket, Subject: subject})
		}
	}
	f.add(at, steps...)
	return nil
}

func (f *Fence) checkAge(at Stamp, ticket Ticket) error {
	if ticket <= f.forgotten || at.AtMs-ticket.IssuedAtMs() > TicketValidMs {
		return Refuse(Conflict, "this request began too long ago to be completed; send it anew, under another key")
	}
	return nil
}

// find returns the place of the first step with this ticket or a later one.
func (f *Fence) find(ticket Ticket) int {
	i, _ := slices.BinarySearchFunc(f.steps, ticket, func(s Step, t Ticket) int { return cmp.Compare(s.Ticket, t) })
	return i
}

// add takes the steps of one ticket.
func (f *Fence) add(at Stamp, steps ...Step) {
	f.steps = slices.Insert(f.steps, f.find(steps[0].Ticket+1), steps...)
	for len(f.steps) > stepsMax || len(f.steps) > 0 && at.AtMs-f.steps[0].Ticket.IssuedAtMs() > stepKeptMs {
		f.forgotten, f.steps = f.steps[0].Ticket, f.steps[1:]
	}
}

// Ending says how the write with a ticket ended in a group.
type Ending struct {
	Ticket Ticket
	Made   bool // or else refused
}

// Code implements codec.Value.
func (e *Ending) Code(c *codec.Coder) {
	e.Ticket.Code(c)
	codec.Bool(c, &e.Made)
}

// Tickets is a list of tickets.
type Tickets = codec.List[Ticket, *Ticket]

// Endings is a list of endings.
type Endings = codec.List[Ending, *Ending]

// Endings returns those of the writes that have had their one step here.
func (f *Fence) Endings(tickets Tickets) (endings Endings) {
	for _, ticket := range tickets {
		if i := f.find(ticket); i < len(f.steps) && f.steps[i].Ticket == ticket {
			endings = append(endings, Ending{ticket, f.steps[i].refusal == nil})
		}
	}
	return endings
}

// Ticketed is a request with the ticket of its write.
type Ticketed[T any, P codec.Pointer[T]] struct {
	Ticket  Ticket
	Request T
}

// Code implements codec.Value.
func (t *Ticketed[T, P]) Code(c *codec.Coder) {
	t.Ticket.Code(c)
	P(&t.Request).Code(c)
}
