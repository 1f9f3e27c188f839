package torrent

import "github.com/lanternhold/lanternhold/internal/core/outbox"

// Outbox is for an offline backup, which may change it outside the log. No replica calls it.
func (s *Shard) Outbox() *outbox.Outbox { return &s.outbox }
