package directory

import "github.com/lanternhold/lanternhold/internal/core/fsm"

// LastTicket returns that of the latest write which a backup's copy knows of.
func (d *Directory) LastTicket() fsm.Ticket { return d.log.lastTicket }
