package torrent

// announceAtLevel5 is announce at feature level 5, whose tracker ids have no mark.
func (s *Shard) announceAtLevel5(x *passage, heldMs int64, wantReply bool) error {
	recorded, err := s.takeThroughStages(x, 0, heldMs)
	if recorded && wantReply {
		s.acknowledge(x)
	}
	return err
}
