package backtest

import (
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// confirmAddress gives the site's word on an address. A line without a time gives it where it stands.
func (e *Engine) confirmAddress(line *trace.Line) error {
	if line.AtMs != 0 {
		if err := e.checkTime(line); err != nil {
			return err
		}
		if err := e.Advance(line.AtMs); err != nil {
			return err
		}
	}
	if err := e.sync(); err != nil {
		return err
	}
	member := line.Address.Member
	if _, err := e.directory.Member(member); err != nil {
		return line.Errorf("member", "%d is not declared before its first use", member)
	}
	if !new(e.directory.Policy()).Follows(model.OwnersEvidence) {
		return nil
	}
	e.addressTicket = e.addressTicket.Next(e.NowMs())
	_, err := ledger.SetAddresses.Call(&e.host, e.layout.MemberGroup(member), &ledger.AddressWords{
		Ticket: e.addressTicket, Key: [16]byte{1}, // a trace has the addresses anyway
		Addresses: []ledger.MemberAddress{{Member: member, Digest: outbox.AddressOnly(line.Address.IP).Address}},
	})
	return blame(line, err)
}
