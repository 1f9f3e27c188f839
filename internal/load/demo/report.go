package demo

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	progressEvery = 10 * time.Second
	// finalizing covers the last window, the wait until it is due, and its delivery.
	finalizing = 4 * interval
)

// side sums the totals of the ring or of everyone else.
type side struct {
	members, suspect, referred, convicted int
	claimed, credited                     int64
}

func (s *side) add(totals *api.Totals) {
	s.members++
	s.claimed += totals.Claimed
	s.credited += totals.Credited
	switch {
	case totals.Referral == ruling.ReferralNotDialled:
		s.referred++
	case totals.Standing == judge.Suspect:
		s.suspect++
	case totals.Standing == judge.Convicted:
		s.convicted++
	}
}

func (s side) String() string {
	return fmt.Sprintf("%5d of %5d MB credited, %d suspect, %d referred, %d convicted", s.credited/1e6, s.claimed/1e6, s.suspect, s.referred, s.convicted)
}

func (d *demo) totals(ctx context.Context, id model.MemberID) (*api.Totals, error) {
	member, err := api.GetMember.Call(ctx, d.api, &api.MemberRef{ID: id})
	return &member.Totals, err
}

// follow prints progress until the whole ring is convicted or referred to staff, or ctx ends.
func (d *demo) follow(ctx context.Context, plan *swarm.Plan, venue *swarm.Venue) error {
	start, ticks := time.Now(), time.Tick(progressEvery)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		var honest, ring side
		for _, m := range plan.Members {
			totals, err := d.totals(ctx, m.ID)
			if err == nil {
				err = d.actAsStaff(ctx, totals, venue)
			}
			switch {
			case ctx.Err() != nil:
				return nil
			case err != nil:
				return err
			case m.Role == ringRole:
				ring.add(totals)
			case m.Role != fakerRole:
				honest.add(totals)
			}
		}
		if err := d.chargeGhosts(ctx); err != nil && ctx.Err() == nil {
			return err
		}
		d.say("%5s  honest: %s | ring: %s", time.Since(start).Round(time.Second), honest, ring)
		if ring.convicted+ring.referred == ring.members && time.Since(start) >= shortestPlay {
			return nil
		}
	}
}

// actAsStaff replaces a member's passkey if the cluster asks for that.
func (d *demo) actAsStaff(ctx context.Context, totals *api.Totals, venue *swarm.Venue) error {
	if totals.Referral != ruling.ReferralNewPasskey {
		return nil
	}
	replaced, err := venue.ReplacePasskey(ctx, d.api, totals.Member)
	if replaced {
		d.say("       Member %d has failed its audits, but its passkey may be stolen. Staff give it a new one.", totals.Member)
	}
	return err
}

// conclude prints the verdicts beside the truth, and fails if they are wrong.
func (d *demo) conclude(ctx context.Context, record *swarm.Record) error {
	d.say("\nThe members have left. Waiting %s for the last windows to finalize.\n", finalizing)
	sleep.For(ctx, finalizing)
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "member\ttruth\tsent MB\tclaimed\tcredited\theld\tforfeited\tstanding\t")
	var convict *truth.Member
	for _, m := range record.Truth {
		totals, err := d.totals(ctx, m.Member)
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%d\t%s\t", m.Member, strings.TrimSuffix(m.Role+", "+m.Case, ", "))
		for _, bytes := range []int64{m.TrueUploaded, totals.Claimed, totals.Credited, totals.Held, totals.Forfeited} {
			fmt.Fprintf(table, "%.1f\t", float64(bytes)/1e6)
		}
		standing := totals.Standing.String()
		if totals.Referral == ruling.ReferralNotDialled {
			standing = "referred"
		}
		fmt.Fprintf(table, "%s\t\n", standing)
		if totals.Standing == judge.Convicted && m.Role == ringRole {
			convict = &m
		}
	}
	_ = table.Flush() // a strings.Builder never fails
	d.say("%s", strings.TrimSuffix(text.String(), "\n"))

	outcome, err := swarm.Compare(ctx, d.api, record.Truth)
	if err != nil {
		return err
	}
	if err := errors.Join(outcome.Write(d.Out), outcome.Check()); err != nil {
		return err
	}
	if err := d.showGhosts(ctx, record); err != nil {
		return err
	}
	if convict == nil {
		return errors.New("the run ended before any member of the ring was convicted")
	}
	return d.explain(ctx, convict.Member)
}

// explain prints the reason of a member's first guilty verdict.
func (d *demo) explain(ctx context.Context, id model.MemberID) error {
	request := api.MemberListing{MemberRef: api.MemberRef{ID: id}}
	for {
		page, err := api.Verdicts.Call(ctx, d.api, &request)
		if err != nil || len(page.Verdicts) == 0 {
			return err
		}
		for _, verdict := range page.Verdicts {
			request.After = uint64(verdict.N)
			if verdict.Verdict == judge.Guilty {
				d.say("\nWhy member %d was convicted: %s", id, verdict.Reason)
				return nil
			}
		}
	}
}
