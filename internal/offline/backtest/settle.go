package backtest

import "github.com/lanternhold/lanternhold/internal/core/machine"

// settle waits for the round under way, and brings the host up to the engine's time and lines.
func (e *Engine) settle() error {
	e.settling.Lock()
	defer e.settling.Unlock()
	err := e.rounding.Wait()
	// With nothing new it writes nothing, so that calls can run side by side.
	if e.host.nowMs != e.nowMs {
		e.host.nowMs = e.nowMs
	}
	for i, shard := range e.host.groups[machine.KindTorrent] {
		if len(e.queued[i]) > 0 {
			shard.take(&e.queued[i])
		}
	}
	return err
}

// settled is a machine.Caller that sees everything that the engine was fed.
type settled struct{ *Engine }

// Propose implements machine.Caller.
func (s settled) Propose(group machine.Group, command []byte) ([]byte, error) {
	if err := s.settle(); err != nil {
		return nil, err
	}
	return s.host.Propose(group, command)
}

// Query implements machine.Caller.
func (s settled) Query(group machine.Group, query []byte) ([]byte, error) {
	if err := s.settle(); err != nil {
		return nil, err
	}
	return s.host.Query(group, query)
}
