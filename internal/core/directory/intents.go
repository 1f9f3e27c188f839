package directory

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// intentsMax bounds the intents, which normally last for milliseconds. Past it the oldest is dropped.
const intentsMax = 10_000

// Intent is an act that another group is to make or refuse. It enters the audit log once
// that group has made it, so the log shows all that was done and nothing else.
type Intent struct {
	Ticket fsm.Ticket
	Group  fsm.Group
	Act    Act
}

// Code implements codec.Value.
func (i *Intent) Code(c *codec.Coder) {
	i.Ticket.Code(c)
	codec.Uint(c, &i.Group)
	i.Act.Code(c)
}

// Begin records an intent, and returns its ticket. That is zero if the act began below level 3.
var Begin = fsm.Command(180, func(d *Directory, at fsm.Stamp, intent *Intent) (fsm.Ticket, error) {
	if ended, refusal := d.outcomeOf(&intent.Act); ended {
		return d.log.outcomes.tickets[intent.Act.ID], refusal
	}
	d.remember(at, intent.Act.ID)
	intent.Ticket = d.giveTicket(at, intent.Act.ID)
	d.log.intents = append(d.log.intents[max(0, len(d.log.intents)+1-intentsMax):], *intent)
	return intent.Ticket, nil
}).Since(model.Level3)

// Conclude ends intents, and logs those that were made. It passes over any that have ended.
var Conclude = fsm.Command(181, func(d *Directory, at fsm.Stamp, endings *fsm.Endings) (codec.Empty, error) {
	for _, ending := range *endings {
		i := slices.IndexFunc(d.log.intents, func(intent Intent) bool { return intent.Ticket == ending.Ticket })
		if i < 0 {
			continue
		}
		if ending.Made {
			d.record(at, d.log.intents[i].Act)
		}
		d.log.intents = slices.Delete(d.log.intents, i, i+1)
	}
	return codec.Empty{}, nil
}).Since(model.Level3)

// Intents returns the local copy's intents that have not ended, oldest first.
func (d *Directory) Intents() []Intent {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.Clone(d.log.intents)
}

func (s *state) nextTicket(atMs int64) fsm.Ticket {
	s.log.lastTicket = max(s.log.lastTicket, fsm.Ticket(s.access.last)).Next(atMs)
	return s.log.lastTicket
}

// giveTicket issues a ticket, and keeps it for the repeats of an act that was just remembered.
func (s *state) giveTicket(at fsm.Stamp, id uint64) fsm.Ticket {
	ticket := s.nextTicket(at.AtMs)
	if id != 0 {
		s.log.outcomes.setTicket(id, ticket)
	}
	return ticket
}
