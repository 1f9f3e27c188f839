package nexusphp

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
)

// eventsMax may wait to be read. The client drops more, which leaves their rows to the next pass.
const eventsMax = 10_000

// followEvents subscribes again by itself whenever Redis comes back. Redis keeps no event meanwhile.
func (s *Site) followEvents(ctx context.Context) {
	channels := slices.DeleteFunc([]string{s.eventChannel, s.settingChannel}, func(name string) bool { return name == "" })
	if len(channels) == 0 {
		return
	}
	subscription := s.redis.Subscribe(ctx, channels...)
	defer subscription.Close()
	messages := subscription.Channel(redis.WithChannelSize(eventsMax))
	for {
		select {
		case <-ctx.Done():
			return
		case message := <-messages:
			if message.Channel == s.settingChannel {
				s.ReconcileSoon()
			} else {
				s.Warn(ctx, "an event of the site is left to the next pass", s.takeHint(ctx, message.Payload))
			}
		}
	}
}

// takeHint believes nothing but the id. A channel reaches every database of its server, so an event may even be another site's.
func (s *Site) takeHint(ctx context.Context, payload string) error {
	var hint struct {
		Event string `json:"event"`
		ID    uint64 `json:"id"`
	}
	if err := json.Unmarshal([]byte(payload), &hint); err != nil || hint.ID == 0 {
		return err
	}
	switch {
	case hint.Event == "torrent_deleted":
		s.TorrentDeleted(hint.ID)
	case strings.HasPrefix(hint.Event, "torrent_"):
		return s.RefreshTorrent(ctx, hint.ID)
	case strings.HasPrefix(hint.Event, "user_"):
		return s.RefreshMember(ctx, hint.ID)
	case strings.HasPrefix(hint.Event, "agent_"):
		s.ReconcileSoon()
	}
	return nil
}
