package torrent

// announceAtLevel4 is announce at feature level 4, which ends no waits, and settles no list's debt or budget.
func (s *Shard) announceAtLevel4(x *passage, heldMs int64) error {
	sw := s.swarms.Changing(x.InfoHash)
	listDebt := s.lister.ChargeListAtLevel4(sw, &x.Announce)
	x.short, x.ack.HidesSeeders = false, false
	counted, err := s.takeLongWay(x, sw, 0, heldMs)
	if counted {
		s.record(x, listDebt)
		s.acknowledge(x)
	}
	return err
}
