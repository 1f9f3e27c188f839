package nexusphp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Review implements bridge.Site.
func (s *Site) Review(ctx context.Context) (review bridge.Review, _ error) {
	rules, err := s.Rules(ctx)
	if err != nil {
		return review, err
	}
	if rules.Level < model.Level(model.Promotions) {
		return review, fmt.Errorf("NexusPHP's prices need feature level %d, which the cluster has once every node is upgraded", model.Promotions)
	}
	if has, err := s.HasColumn(ctx, "torrents", "price"); !has {
		return review, cmp.Or(err, errors.New("this is not the database of NexusPHP 1.9 or 1.10, since it lacks torrents.price"))
	}
	set, err := readSettings(ctx, s.DB)
	if err != nil {
		return review, err
	}
	review = set.review(rules.AnnounceIntervalMs / 1000)
	asking, cancel := context.WithTimeout(ctx, bridge.DatabaseWaitMax) // each pass waits for this
	defer cancel()
	if err := s.redis.Ping(asking).Err(); err != nil {
		review.Refusals = append(review.Refusals, fmt.Sprintf("The site's Redis at %s does not answer, and without it members get no bonus points: %v.", s.redis.Options().Addr, err))
	}
	if s.eventChannel == "" {
		review.Warnings = append(review.Warnings, "CHANNEL_NAME_MODEL_EVENT is not set, so new passkeys and changes of older torrents work only after the next pass.")
	}
	plugins, err := reviewPlugins(s.folder, s.ignoredPlugins)
	review.Refusals = append(review.Refusals, plugins...)
	return review, errors.Join(err, s.reviewPaidTorrents(ctx, set, &review), s.reviewClients(ctx, &review))
}

func (s settings) review(intervalSec int64) (review bridge.Review) {
	refuse := func(does bool, format string, args ...any) {
		if does {
			review.Refusals = append(review.Refusals, fmt.Sprintf(format, args...))
		}
	}
	refuse(s.on(seedboxRule), "The seedbox rule is on, and the tracker has no prices by address. Set %s to no.", seedboxRule)
	refuse(s.on(requiredSeeds), "The section of required seeds is on, and the bridge does not record who joins its torrents. Set %s to no.", requiredSeeds)
	refuse(s.ownerPercent() > directory.PercentMax, "The owner's multiplier is above the tracker's most. Set %s to %d or less.", ownerUpload, directory.PercentMax/100)
	refuse(s.number(longestSec) < float64(intervalSec), "The site would delete live peers, since the cluster's interval is longer than its own. Set %s to %d or more.",
		longestSec, intervalSec)
	if s.on(waitingTimes) {
		review.Warnings = append(review.Warnings, "The waiting times by ratio ("+waitingTimes+") are not applied.")
	}
	return review
}

func (s *Site) reviewPaidTorrents(ctx context.Context, set settings, review *bridge.Review) error {
	if !set.on(paidTorrents) {
		return nil
	}
	var priced int
	err := s.DB.QueryRowContext(ctx, "SELECT COUNT(*) FROM torrents WHERE price > 0").Scan(&priced)
	if priced > 0 {
		review.Refusals = append(review.Refusals, fmt.Sprintf("Paid torrents: %d. The tracker cannot sell them, and does not serve them. Set %s to no, which makes them free.",
			priced, paidTorrents))
	} else {
		review.Warnings = append(review.Warnings, "Members may give a torrent a price, and it is then not served. Set "+paidTorrents+" to no.")
	}
	return err
}

func (s *Site) reviewClients(ctx context.Context, review *bridge.Review) error {
	families, err := readFamilies(ctx, s.DB)
	switch allowed, without := prefixesOf(families); {
	case len(without) > 0:
		review.Warnings = append(review.Warnings, fmt.Sprintf("Every client is allowed, since the peer ids of %q have no fixed beginning.", without))
	case len(allowed) > 0:
		review.Warnings = append(review.Warnings, "Clients are allowed by these prefixes alone, without lowest versions, agents or exceptions: "+strings.Join(allowed, " "))
	}
	return err
}
